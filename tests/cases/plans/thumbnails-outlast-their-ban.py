#!/usr/bin/env python3
"""The operator sets `status.check_content = false` at the source, as the known issues advise against thumbnails that need no right, and applies the plan.
Right outcome: the status port serves no new pictures, or `apply` lists the source under `Restart`. With the argument `control`, the source is restarted afterwards."""
import time
import urllib.error
import urllib.request

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE


def thumbnails(seconds):
    found = set()
    for _ in range(seconds):
        time.sleep(1)
        try:
            found.add(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7080/thumbnail.jpg", timeout=3).read())
        except urllib.error.HTTPError:
            pass
    return found


start(*deploy(ONE_SITE))
await_start()
encode_clip(60, 5000)
if not thumbnails(12):
    verdict(False, "could not judge: the source made no thumbnail")
write(ONE_SITE.replace("status.listen = 7080", "status.listen = 7080, status.check_content = false"))
code, said = run_in_one_line("apply", "desk/cup.toml")
if CONTROL:
    stop("source")
    start("source")
time.sleep(8)
after = thumbnails(15)
verdict(len(after) < 2 or "Restart" in said, f"apply said {said!r}; from 8 s later, in 15 s, the status port served {len(after)} different pictures")

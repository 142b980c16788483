#!/usr/bin/env python3
"""Between two matches the set is stopped, and rome is taken out of the plan, which revokes it. The hosts get their new folders and start again.
Right outcome: the report of the second match does not charge rome, which was revoked before it began.
With the argument `control`, the source is reloaded with the new folder before it is stopped."""
import json, re, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(60))
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed[:12 * FPS], 5000)
time.sleep(14)
run("off-air", file("source"))
write(re.sub("rome = .*", "", plan()))
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
if CONTROL:
    run("reload", file("source"))
time.sleep(2)
stop("rome", "oslo", "source", "relay")
start("source", "relay", "oslo")
time.sleep(2)
run("on-air", file("source"))
begins, sent = time.time() + 5, encode(feed[:30 * FPS], 5000)
time.sleep(31)
run("off-air", file("source"))
time.sleep(23)
report = json.loads(sh(f"'{BIN}' report {file('source')} --from {date(begins)} --to {date(begins + 22)} --json"))
rows = {row["site"]: (row["frames_played"], row["unrecorded_seconds"]) for row in report["sites"]}
verdict(rows["oslo"][0] > 0 and rows.get("rome", (0, 0))[1] == 0,
        f"for 22 s of the second match, the {report['record']} report has these frames played and seconds unrecorded: {rows}")

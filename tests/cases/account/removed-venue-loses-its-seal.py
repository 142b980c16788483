#!/usr/bin/env python3
"""A venue is the only source of its feed. After its last match it is taken out of the plan, which revokes its key. Nothing was stolen or edited.
The report of that match was `sealed`, and now reads `unchecked` for good. No other source has a record of that feed.
Right outcome: a match that was played and sealed can still be billed from a sealed record, which says that its key is revoked.
With the argument `control`, the venue stays in the plan."""
import csv
import re
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, date, deploy, file, run, start
from tests.rig.loopback.encoders import encode_clip

PLAN = """name = "cup"
[feeds]
final = { sources = ["source"], input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }
semi = { sources = ["venue"], input = "udp://127.0.0.1:5001", outputs = "udp://127.0.0.1:6001" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
venue = { address = "127.0.0.1:7003", status.listen = 7084 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
"""


def row_of_semi(*span: str) -> dict[str, str]:
    said = run("report", file("venue"), file("source"), *span)[1]
    rows = csv.DictReader(line for line in said.splitlines() if line.startswith(("site,", "oslo,")))
    return next(row for row in rows if row["feed"] == "semi")


start(*deploy(PLAN))
await_start()
decoder, began = Sink(6001), time.time()
encode_clip(8, 5001).join()
span = "--from", date(began), "--to", date(time.time())
time.sleep(10)
before = row_of_semi(*span)
given(before["record"] == "sealed" and int(before["frames_played"]), before)
apply(PLAN if CONTROL else re.sub(r".*venue.*\n", "", PLAN))
time.sleep(3)
after = row_of_semi(*span)
verdict(after["record"] == ("sealed" if CONTROL else "sealed_by_revoked_key") and after["frames_played"] == before["frames_played"],
        f"{before['frames_played']} played frames were sealed; now {after['frames_played']} are {after['record']}")

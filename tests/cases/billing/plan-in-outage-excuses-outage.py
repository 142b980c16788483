#!/usr/bin/env python3
"""The only source dies 3 s into a match. 17 s later the operator gives the match up, and plans it for an hour later. The source then returns.
It records its whole absence as off air, by the new plan, so the report shows no outage.
Right outcome: no later plan takes away what has begun, so those 17 s are missed.
With the argument `tidy`, the match is taken out of the plan after its end. With `control`, the plan comes once the source is back."""
import csv
import sys
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, kill, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

TIDY = "tidy" in sys.argv[1:]
feeds = Feeds(65, "a", kbps=100)
zero = int(time.time()) + 14


def plan(name: str, begins: int) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match(name, "a", zero + begins, zero + begins + (18 if TIDY else 40))
                      + f'[[rights]]\nmatches = "{name}"\nto = "rome"\n')


start(*deploy(plan("semi", 0)))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero - 7)
apply(plan("semi", 0))
until(zero + 3)
kill("source")
until(zero + 20)
if CONTROL:
    start("source")
    until(zero + 26)
apply(plan("final" if TIDY else "semi", 3600))
if not CONTROL:
    start("source")
until(zero + 50)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], *(float(row[f"{kind}_seconds"]) for kind in ("played", "missed", "unrecorded", "not_owed"))) for row in rows]
verdict(sum(row[2] + row[3] for row in billed) > 12,
        f"Rome was dark for at least 15 s of its match; the seconds played, missed, unrecorded and not owed are {billed}")

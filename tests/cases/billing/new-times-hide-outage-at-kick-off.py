#!/usr/bin/env python3
"""The source is down for a match's first 16 s, which its report counts as missed. The match later gets new times for the rest.
The first part's report then begins when the source came back, and shows no outage.
Right outcome: no later plan takes away what has begun.
With the argument `control`, the match keeps its times."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, kill, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(65, "a", kbps=100)
zero = int(time.time()) + 12


def plan(begins: int) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match("final", "a", zero + begins, zero + begins + 26) + '[[rights]]\nmatches = "final"\nto = "rome"\n')


start(*deploy(plan(0)))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero - 2)
kill("source")
until(zero + 16)
start("source")
until(zero + 30)
apply(plan(0 if CONTROL else 3600))
until(zero + 50)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], float(row["played_seconds"]), float(row["missed_seconds"])) for row in rows]
verdict(sum(row[2] for row in billed) > 14, f"Rome was dark for the first 16 s; the seconds played and missed are {billed}")

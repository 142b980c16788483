#!/usr/bin/env python3
"""The only source dies 8 s into a match. While it is down, a plan has the match begin afresh, before its first end would have come.
Right outcome: no later plan takes away what has begun, so --all-matches bills the first part as `NAME@DATE`, with its frames and its outage.
With the argument `control`, the plan comes once the source is back."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, kill, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(70, "a", kbps=100)
zero = int(time.time()) + 14


def plan(begins: int, ends: int) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match("semi", "a", zero + begins, zero + ends) + '[[rights]]\nmatches = "semi"\nto = "rome"\n')


start(*deploy(plan(0, 36)))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero - 7)
apply(plan(0, 36))
until(zero + 8)
kill("source")
until(zero + 18)
if CONTROL:
    start("source")
    until(zero + 23)
apply(plan(32, 40))
if not CONTROL:
    start("source")
until(zero + 54)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], int(row["frames_played"]), float(row["missed_seconds"]) + float(row["unrecorded_seconds"])) for row in rows]
got = len((feeds.between("a", zero, zero + 8) | feeds.between("a", zero + 32, zero + 40)) & set(feeds.shown(decoder)))
given(got > 330, f"Rome got only {got} frames")
verdict(sum(row[1] for row in billed) > got - 90 and sum(row[2] for row in billed) > 7,
        f"Rome got {got} frames, and was dark for 10 s; the frames played and the seconds missed in --all-matches are {billed}")

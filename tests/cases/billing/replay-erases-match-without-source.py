#!/usr/bin/env python3
"""The only source is down for all of a match, which its report then counts as missed. The match is given new times, to be shown an hour later.
The first showing is then in no match's report, since it is taken for a mistyped date.
Right outcome: "the former part is a match of its own", as it is if the source was back for its last second.
With the argument `control`, the source is back 4 s before the end."""
import csv
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, kill, run, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(60, "a", kbps=100)
zero = int(time.time()) + 12


def plan(begins: int) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match("final", "a", zero + begins, zero + begins + 16) + '[[rights]]\nmatches = "final"\nto = "rome"\n')


def missed() -> tuple[float, str]:
    said = run("report", file("source"), "--all-matches")[1]
    rows = csv.DictReader(line for line in said.splitlines() if line.count(",") > 10)
    return sum(float(row["missed_seconds"]) for row in rows), said.splitlines()[0][:80]


start(*deploy(plan(0)))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero - 2)
kill("source")
until(zero + (12 if CONTROL else 18))
start("source")
until(zero + 40)
before, _ = missed()
given(before > 10, f"the report had only {before} s as missed")
apply(plan(3600))
time.sleep(3)
after, said = missed()
verdict(after > 10, f"--all-matches had {before} s as missed, and after the new plan has {after} s; it begins {said!r}")

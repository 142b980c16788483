#!/usr/bin/env python3
"""A match is broken off with `end`, as for a storm, and the plan gives it new times for the rest. Rome plays both parts.
`report --all-matches` then has only the second, with no remark, though the record holds both periods.
Right outcome: no plan changes what has begun or ended, and the record holds each match that has begun. So the rows hold both parts.
With the argument `control`, the second part gets another name."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, done, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(65, "a", kbps=100)
zero = int(time.time()) + 10


def plan(name: str, begins: int, ends: int) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match(name, "a", zero + begins, zero + ends) + f'[[rights]]\nmatches = "{name}"\nto = "rome"\n')


start(*deploy(plan("final", 0, 600)))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 12)
done("end", file("source"), "final")
until(zero + 17)
apply(plan("final-resumed" if CONTROL else "final", 26, 31))
until(zero + 53)
got = [len(set(feeds.shown(decoder)) & feeds.between("a", zero + begins, zero + ends)) for begins, ends in ((0, 12), (26, 31))]
given(min(got) > 100, f"Rome got {got}")
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], int(row["frames_played"])) for row in rows]
verdict(sum(played for _, played in billed) >= sum(got) - 10, f"Rome got {got} frames of the two parts; --all-matches bills {billed}")

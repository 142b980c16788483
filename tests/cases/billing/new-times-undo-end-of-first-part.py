#!/usr/bin/env python3
"""A match is moved to a spare feed, broken off with `end`, and later given new times for the rest. The feed that it left still has the times from
before the `end`, and closes them at the new plan. So the first part's report runs up to that plan, and bills Rome, which takes the feed anyway, for the break.
Right outcome: the first part ends at the `end`.
With the argument `control`, the match is on the spare feed from the start."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, done, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(65, "a", "b", kbps=100)
zero = int(time.time()) + 10


def plan(feed: str, begins: int) -> str:
    return feeds.plan('[edges]\nrome = { feeds.b.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match("final", feed, zero + begins, zero + begins + 600) + '[[rights]]\nfeeds = "b"\nto = "rome"\n')


start(*deploy(plan("b" if CONTROL else "a", 0)))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 4)
apply(plan("b", 0))
until(zero + 10)
done("end", file("source"), "final")
lasted = time.time() - zero
until(zero + 28)
apply(plan("b", 3600))
until(zero + 50)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = sum(float(row["played_seconds"]) for row in rows)
verdict(abs(billed - lasted) < 3, f"the first part was ended after {lasted:.0f} s; --all-matches bills {billed:.0f} s of it")

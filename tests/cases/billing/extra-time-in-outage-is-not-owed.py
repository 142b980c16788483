#!/usr/bin/env python3
"""The only source dies 3 s into a match of 18 s. A plan then gives the match extra time, up to 50 s, and Rome's running edge hears of that.
Later in the same outage, another plan adds tomorrow's match. The report excuses the outage from the first end until that second plan.
Right outcome: Rome had its right throughout, so none of the match is `not_owed`. With the argument `control`, there is no second plan."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, kill, report, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(80, "a", kbps=100)
zero = int(time.time()) + 14


def plan(**matches: tuple[int, int]) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + "".join(match(name, "a", zero + begins, zero + ends) for name, (begins, ends) in matches.items())
                      + f'[[rights]]\nmatches = {list(matches)}\nto = "rome"\n')


start(*deploy(plan(semi=(0, 18))))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero - 7)
apply(plan(semi=(0, 18)))
until(zero + 3)
kill("source")
apply(plan(semi=(0, 50)))
given(time.time() < zero + 17, "the extra time came too late")
until(zero + 28)
if not CONTROL:
    apply(plan(semi=(0, 50), final=(86400, 90000)))
until(zero + 33)
start("source")
until(zero + 62)
row = report("source", "--match", "semi")["rome"]
billed = {kind: row[f"{kind}_seconds"] for kind in ("played", "missed", "unrecorded", "not_owed")}
verdict(billed["not_owed"] < 7, f"Rome had a right to all 50 s, and was dark for at least 30; the report has {billed}")

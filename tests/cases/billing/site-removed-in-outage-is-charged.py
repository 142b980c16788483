#!/usr/bin/env python3
"""The only source is down for 32 s of a match. 2 s into that, a plan removes Oslo, and says that the feed is withdrawn from it.
The report charges Oslo until the source is back.
Right outcome: a withdrawal while no source runs counts from when the edge heard of it, or from its date in the log. So Oslo has only its last seconds unrecorded.
With the argument `control`, the plan takes only Oslo's right away, and its edge is killed."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, kill, report, run_in_one_line, start, until, write
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(75, "a", kbps=100)
zero = int(time.time()) + 14
ROME = '[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
OSLO = 'oslo = { feeds.a.outputs = "udp://127.0.0.1:6001", status.listen = 7091 }\n'


def plan(edges: str, *sites: str) -> str:
    return feeds.plan(edges + match("final", "a", zero, zero + 38) + f'[[rights]]\nmatches = "final"\nto = {list(sites)}\n')


start(*deploy(plan(ROME + OSLO, "rome", "oslo")))
await_start()
decoders = Sink(6000), Sink(6001)
feeds.play()
until(zero - 7)
apply(plan(ROME + OSLO, "rome", "oslo"))
until(zero + 3)
kill("source")
until(zero + 5)
if CONTROL:
    kill("oslo")
write(plan(ROME + OSLO if CONTROL else ROME, "rome"))
said = run_in_one_line("apply", "desk/cup.toml")[1]
given("Applied" in said and "withdrawn from oslo" in said, said)
until(zero + 35)
start("source")
until(zero + 60)
row = report("source", "--match", "final")["oslo"]
charged = row["unrecorded_seconds"] + row["missed_seconds"]
verdict(charged < 15, f"Oslo had its right for the match's first 5 s, and has {charged:.1f} s unrecorded or missed")

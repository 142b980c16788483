#!/usr/bin/env python3
"""The only source dies on air. Rome's right is withdrawn and granted again, and the source comes back 12 s after the grant.
The report calls 10 s of that `joining_seconds`, though there was no source to join, and counts no frames as missed for them.
Right outcome: the outage is missed from the grant on.
With the argument `first`, Rome had no right before the grant. With `control`, it has one throughout."""
import sys
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import KEY, apply, await_start, date, deploy, done, file, kill, report, start, until
from tests.rig.loopback.situations.channels import Feeds

FIRST = "first" in sys.argv and not CONTROL
feeds = Feeds(75, "a", kbps=100)
zero = int(time.time()) + 12
plan = feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                  'oslo = { feeds.a.outputs = "udp://127.0.0.1:6002", status.listen = 7091 }\n'
                  f'[[rights]]\nfeeds = "a"\nto = {["oslo"] if FIRST else ["oslo", "rome"]}\n')
start(*deploy(plan))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero - 3)
apply(plan)
until(zero + 8)
kill("source")
until(zero + 10)
if not CONTROL and not FIRST:
    done("withdraw", KEY, file("north"), "a", "rome")
until(zero + 20)
if not CONTROL:
    done("grant", KEY, file("north"), "a", "rome")
until(zero + 32)
start("source")
until(zero + 58)
row = report("source", "--from", date(zero + 20), "--to", date(zero + 38))["rome"]
times = {name: value for name, value in row.items() if name.endswith("_seconds") and value}
verdict(row["missed_seconds"] > 9, f"Rome had a right and no source for 12 s; its report has {row['frames_missed']} frames missed, and {times}")

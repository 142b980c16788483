#!/usr/bin/env python3
"""rome is given the right to a match 25 s after it began. Soon after, all nodes are restarted, as for an upgrade.
Right outcome: the time before rome had the right is not charged to it, as it is not until the restart.
With the argument `control`, the relay stays up."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """\
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
feed, sinks = frames(clip(62)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
PLAN += f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero + 12)}\nuntil = {date(zero + 600)}\n[[rights]]\nmatches = ["semi"]\n'
write(PLAN + 'to = ["oslo"]\n')
must("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
encode(feed)
until(zero + 37)
write(PLAN + 'to = ["oslo", "rome"]\n')
must("apply", "desk/cup.toml")
until(zero + 43)
restarted = ["oslo", "rome", "source"] + ([] if CONTROL else ["relay"])
stop(*restarted)
start(*restarted)
until(zero + 65)
row = report("source", "--from", date(zero), "--to", date(zero + 35)).get("rome", {"unrecorded_seconds": 0, "joining_seconds": 0})
verdict(row["unrecorded_seconds"] < 1, f"before it had any right, rome has {row['unrecorded_seconds']} s unrecorded and {row['joining_seconds']} s joining")

#!/usr/bin/env python3
"""`lockstep apply` moves rome's output to another decoder, half-way through 40 s. Nothing fails, and one decoder or the other gets every frame.
Right outcome: `report --outputs` charges neither output for the time in which rome did not have it.
With the argument `control`, the plan is applied unchanged."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import install, must, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:%s", status.listen = 7083 }
"""
HOSTS = "source", "relay", "rome"

feed = frames(clip(40))
write(PLAN % 6000)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
old, new, sent, zero = Sink(6000), Sink(6001), encode(feed, 5000), time.time()
until(zero + 20)
write(PLAN % (6000 if CONTROL else 6001))
must("apply", "desk/cup.toml")
until(zero + 40 + 24)
(host,) = report("source")["rome"]["hosts"]
rows = {row["output"]: (row["frames_played"], row["unrecorded_seconds"]) for row in host["outputs"]}
verdict(all(unrecorded < 1 for _, unrecorded in rows.values()),
        f"the host has {host['unrecorded_seconds']} s unrecorded; its outputs have these frames played and seconds unrecorded: {rows}")

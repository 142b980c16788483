#!/usr/bin/env python3
"""`lockstep apply` moves rome's output to another decoder, half-way through 40 s. Nothing fails, and one decoder or the other gets every frame.
Right outcome: `report --outputs` charges neither output for the time in which rome did not have it.
With the argument `control`, the plan is applied unchanged."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = sys.argv[1:2] == ["control"]
PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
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

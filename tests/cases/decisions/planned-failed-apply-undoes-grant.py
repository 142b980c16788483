#!/usr/bin/env python3
"""The feed is taken from rome in the plan. `lockstep plan` is run, and no host is given its files. `lockstep apply` then reaches only a cut-off relay, and fails.
Rome is granted the feed beside the source: Done. The relay returns. Right outcome: rome plays on.
With the argument `control`, `lockstep plan` is not run before the apply."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall

PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
south = { address = "127.0.0.1:7002", status.listen = 7082 }
north = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { listen = "127.0.0.1:7003", status.listen = 7083 }
rome = { listen = "127.0.0.1:7004", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7084 }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
"""
write(PLAN)
must("plan", "desk/cup.toml")
HOSTS = "source", "north", "south", "oslo", "rome"
install(*HOSTS)
sink = Sink(6000)
encode_clip(80, 5000)
start(*HOSTS)
playing(sink)
REST = "{ 7000, 7001, 7003, 7004 }"
firewall(f"udp sport {REST} udp dport {REST} accept", f"udp sport {REST} udp dport != 6000 drop", f"udp dport {REST} drop")
write(PLAN.replace(', "rome"]', "]"))
if not CONTROL:
    must("plan", "desk/cup.toml")
if "No source has the plan" not in run("apply", "desk/cup.toml")[1]:
    verdict(False, "could not judge: the apply did not fail for want of a source")
must("grant", "desk/cup.admitting-key", file("source"), "final", "rome")
firewall()
time.sleep(12)
kept, = gets(2, sink)
verdict(kept > 0, f"the grant said Done; 12 s after the relay's return, in 2 s, rome got {kept} bytes")

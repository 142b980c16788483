#!/usr/bin/env python3
"""The source and the relay are moved as the manual says: change the address, apply, and start it there. `apply` confirms the plan at
every edge. The old machines are stopped, and the new ones are up 15 s later.
Right outcome: the edge plays again once the servers run where the plan says.
With the argument `control`, the new ones are up 3 s later."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import install, log, must, nodes, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:%s", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:%s", status.listen = 7081 }
[edges]
rome = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
"""
SERVERS = "source", "relay"

feed = frames(clip(80))
write(PLAN % (7000, 7001))
must("plan", "desk/cup.toml")
install(*SERVERS, "rome")
start(*SERVERS, "rome")
rome, sent = Sink(6000), encode(feed, 5000)
playing(rome)
write(PLAN % (7010, 7011))
must("apply", "desk/cup.toml", "--via", "127.0.0.1:7000")
for name in SERVERS:
    nodes[name].kill()
    nodes[name].wait()
    shutil.rmtree("hosts/" + name)
time.sleep(3 if CONTROL else 15)
install(*SERVERS)
start(*SERVERS)
time.sleep(45)
(amount,) = gets(3, rome)
refusals = [event["message"] for event in log("rome") if event["event"] == "plan_refused"]
verdict(amount > 0, f"45 s after the servers started where the plan says, rome's decoder got {amount} bytes in 3 s; rome logged {refusals}")

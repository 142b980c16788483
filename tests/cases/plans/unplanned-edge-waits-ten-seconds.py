#!/usr/bin/env python3
"""A plan has been applied to the set. The edge `spare` was admitted by hand and is in no plan, so it has no part and never had one.
All hosts are killed and started again at once, and no disk is lost.
Right outcome: spare is back within 2 s, as the planned edge is. With the argument `control`, no plan has been applied.
"""
import os, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import file, install, log, must, nodes, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

feed = frames(clip(45))
write(ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
[[rights]]
feeds = ["final"]
to = ["*"]
""")
must("plan", "desk/cup.toml")
install("source", "relay", "rome")
os.mkdir("hosts/spare")
must("keys", "admit", "desk/cup.admitting-key", "edge", "spare", "-o", "hosts/spare/node.key")
own = open(file("rome")).read().replace("6001", "6002").replace("7083", "7084").replace("rome", "spare")
open(file("spare"), "w").write(own.split("\n", 1)[1])
start("source", "relay", "rome", "spare")
rome, spare, sent = Sink(6001), Sink(6002), encode(feed, 5000)
playing(rome, spare)
if not CONTROL:
    must("apply", "desk/cup.toml")
time.sleep(12)
down = "source", "relay", "rome", "spare"
for name in down:
    nodes[name].kill()
    nodes[name].wait()
began = time.time()
start(*down)
time.sleep(14)
planned, by_hand = (next((t - began for t in sink.times if t > began + 0.05), 99) for sink in (rome, spare))
if VERBOSE:
    print(*(f"{l['time']} {l['event']} {l['message']}" for l in log("spare")[-14:]), sep="\n")
verdict(by_hand <= max(2, planned + 0.5), f"the planned edge played after {planned:.1f} s, and the one admitted by hand after {by_hand:.1f} s")

#!/usr/bin/env python3
"""The latency is 8 s, and a plan has been applied. The leading source is stopped and the standby takes over. Just afterwards eight edges
start again with empty disks, so nearly 8 s of the first source's frames are still to play.
Right outcome: each is back within 2 s, and plays every frame from then on. This is done three times.
With the argument `control`, the edges keep their disks, and so need not wait for their parts."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import install, log, must, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

EDGES = [f"edge{n}" for n in range(8)]
feed = frames(clip(70))
write("""name = "cup"
[feeds.final]
sources = ["main", "standby"]
latency = "8s"
[sources]
main = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
standby = { address = "127.0.0.1:7002", status.listen = 7082, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
""" + "".join(f'{name} = {{ feeds.final.outputs = "udp://127.0.0.1:{6000 + n}", status.listen = {7083 + n} }}\n' for n, name in enumerate(EDGES)))
must("plan", "desk/cup.toml")
install("main", "standby", "relay", *EDGES)
start("main", "relay", *EDGES)
sinks, sent = [Sink(6000 + n) for n in range(8)], encode(feed, 5000, 5001)
time.sleep(4)
start("standby")
playing(*sinks)
must("apply", "desk/cup.toml")
time.sleep(5)
leader, other, lost = "main", "standby", []
for _ in range(3):
    stop(leader)
    time.sleep(1)
    stop(*EDGES)
    for name in () if CONTROL else EDGES:
        shutil.rmtree(f"hosts/{name}/node.state")
    began = time.time()
    start(*EDGES, leader)
    leader, other = other, leader
    time.sleep(12)
    lost += [lacks(sent, sink, began - 6, began + 3) for sink in sinks]
excused = sum(line["last"] - line["first"] + 1 for name in EDGES for line in log(name) if line["event"] == "gap" and "woke too late" in line["cause"])
causes = {line["cause"] for name in EDGES for line in log(name) if line["event"] == "gap"}
verdict(sum(lost) <= excused, f"after {sum(map(bool, lost))} of {len(lost)} starts an edge lacks frames that were due over 2 s later: {[n for n in lost if n]}; "
        f"the gaps' causes: {sorted(causes)}")

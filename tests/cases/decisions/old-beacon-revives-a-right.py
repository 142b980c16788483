#!/usr/bin/env python3
"""The only source is killed, and oslo's right ends while it is down. Then oslo and one of two relays are restarted.
Right outcome: oslo never logs that it has the right again. With the argument `control`, the source is not killed."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, file, host, log, must, nodes, start, until
from tests.rig.loopback.encoders import encode_clip

KEY = "cup.admitting-key"
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
for name, port in ("north", 7001), ("south", 7002):
    host("relay", name, f'listen = "127.0.0.1:{port}"\njoin = ["127.0.0.1:7000", "127.0.0.1:{14003 - port}"]\nstatus.listen = {port + 80}')
host("edge", "oslo", 'join = ["127.0.0.1:7002"]\noutputs = ["udp://127.0.0.1:6000"]\nstatus.listen = 7090')
sink = Sink(6000)
encode_clip(45, 5000)
start("source", "north", "south", "oslo")
playing(sink)
ends = int(time.time()) + 10
must("grant", KEY, file("source"), "cup", "oslo", "--until", date(ends))
must("withdraw", KEY, file("source"), "*", "*")
until(ends - 7)
if not CONTROL:
    nodes["source"].kill()
until(ends + 4)
for name in "oslo", "south":
    nodes[name].kill()
    nodes[name].wait()
before = len(log("oslo"))
start("south", "oslo")
time.sleep(10)
events = [line["event"] for line in log("oslo")[before:] if line["event"] in ("right", "no_right", "stall")]
verdict(events == ["no_right"], f"restarted 4 s after the end of its right, oslo logged {events}")

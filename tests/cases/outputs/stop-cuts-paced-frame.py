#!/usr/bin/env python3
"""An edge with a paced output is stopped on air, six times. It is nearly always in the middle of a frame.
Right outcome: what the decoder has got ends with a whole frame each time.
With the argument `control`, the output is not paced."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import host, start, stop
from tests.rig.loopback.encoders import encode

feed = looped(80, 25, 2000)
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("edge", "rome", f'join = "127.0.0.1:7000"\noutputs = "udp://127.0.0.1:6000?pace={int(not CONTROL)}"\nstatus.listen = 7082')
start("source")
sink, cut = Sink(6000), 0
encode(feed)
for turn in range(6):
    sink.data.clear()
    start("rome")
    playing(sink)
    time.sleep(1 + turn * 0.007)
    stop("rome")
    time.sleep(0.5)
    cut += not any(sink.data.endswith(frame) for _, frame in feed)
verdict(not cut, f"{cut} of 6 stops cut a frame short")

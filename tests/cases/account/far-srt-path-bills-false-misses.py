#!/usr/bin/env python3
"""An edge calls an SRT receiver at the default latency, over a path with a round trip of 60 ms and 3% loss. Nearly all of it is repaired in time.
The report bills about twice as many frames as missed as the decoder lacks.
Right outcome: the row has what the decoder got.
With the argument `control`, the path loses nothing."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import host, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.slow_path import FarPath

feed = looped(40, 50, 3000)
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000?mode=listener", "udp://127.0.0.1:6000"])
path = FarPath(9001, 9000, 0.03)
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("edge", "rome", f'join = "127.0.0.1:7000"\noutputs = "srt://{path.address}"\nstatus.listen = 7082')
start("source", "rome")
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed), time.time()
playing(sink)
until(zero + 4)
firewall(*(f"udp {side} 9000 numgen random mod 100 < 3 drop" for side in ("sport", "dport") if not CONTROL))
until(zero + 38)
firewall()
until(zero + 55)
lacked, row = lacks(sent, sink, zero - 1, zero + 41), report("source")["rome"]
# A stall of the host has a cause of its own.
billed = row["missed_by_cause"].get("no output took it", 0)
verdict(billed <= lacked, f"the decoder lacks {lacked} of {len(sent)} frames; the row has {billed} that no output took, of {row['frames_missed']} missed")

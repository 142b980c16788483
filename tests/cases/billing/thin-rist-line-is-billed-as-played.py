#!/usr/bin/env python3
"""The line to an edge's only RIST receiver sags to half of the feed's rate for 14 s. The receiver asks for most packets again and again, and lacks
about half of the frames. A few padded echoes still pass, so every frame is billed as played, and nothing is logged.
Right outcome: most of what it lacked is missed or unknown in the report. With `control` the same happens on SRT."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import report
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.slow_path import FarPath

feed = looped(20, 50, 2000)
sink, line = Sink(6100), FarPath(9100, 9010, 0.02)
chain = Chain(outputs=["srt://127.0.0.1:9010?mode=listener&latency=1000" if CONTROL else "rist://@127.0.0.1:9010"])
spawn((f"srt-live-transmit -q srt://{line.address} udp://127.0.0.1:6100" if CONTROL else f"ristreceiver -i rist://{line.address} -o udp://127.0.0.1:6100").split())
time.sleep(3)
sent = encode(feed)
time.sleep(3)
firewall("udp sport 9100 limit rate over 150 kbytes/second burst 20 kbytes drop")
time.sleep(14)
firewall()
await_end(sent, feed, 9)
lacked = len(Result(sent, sink).missing)
(row,) = (row for row in report("source")["edge"]["hosts"][0]["outputs"] if "9010" in row["output"])
given(200 < lacked < 850, f"the receiver lacked {lacked} frames")
verdict(len(sent) - row["frames_played"] > lacked / 2,
        f"the receiver lacked {lacked} of {len(sent)} frames; the report has {row['frames_played']} played, {row['frames_missed']} missed, and "
        f"{row['unknown_seconds']} s unknown; the edge logged {len(chain.log('edge', 'output_trouble'))} troubles")

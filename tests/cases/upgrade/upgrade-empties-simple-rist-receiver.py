#!/usr/bin/env python3
"""An edge sends to librist's `ristreceiver` with the simple profile, and is upgraded on air. About five seconds later the receiver loses a second of
frames. The edge logs nothing, and the report bills them as played.
Right outcome: the receiver gets every frame, or the report counts those that it missed.
With the argument `control`, there is no upgrade."""
import shutil
import time

from tests.rig.case import CONTROL, ranges, skip, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import report
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.successors import must_upgrade

if not shutil.which("ristreceiver"):
    skip("it needs ristreceiver")
feed = looped(18, 50, 1000)
sink = Sink(6100)
chain = Chain(outputs=["rist://127.0.0.1:9010?profile=simple"])
spawn("ristreceiver -p 0 -i rist://@127.0.0.1:9010 -o udp://127.0.0.1:6100".split())
time.sleep(3)
sent = encode(feed)
time.sleep(5)
if not CONTROL:
    must_upgrade("edge.toml")
await_end(sent, feed, 8)
missing = [index for index in Result(sent, sink).missing if index > 100]
(billed,) = (row["frames_missed"] for row in report("source")["edge"]["hosts"][0]["outputs"] if "rist" in row["output"])
verdict(len(missing) <= billed + 5, f"the receiver lacks frames {ranges(missing)}; the report has {billed} missed")

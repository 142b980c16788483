#!/usr/bin/env python3
"""Five ristreceivers call one RIST listener of an edge. The first has a good line that loses 3%. The others' lines sag to half of the feed's rate,
and they ask for all that they lack. All draw on one allowance for repair, so the first one's requests go unanswered too, and it gets broken frames.
Right outcome: the first receiver gets every frame. With `control` the others' lines stay whole."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.slow_path import FarPath

feed = looped(20, 50, 2000)
sink = Sink(6100)
chain = Chain(outputs=["rist://@127.0.0.1:9010"])
for n in range(5):
    spawn(f"ristreceiver -i rist://{FarPath(9100 + n, 9010, 0.02).address} -o udp://127.0.0.1:{6100 + n}".split())
time.sleep(3)
sent = encode(feed)
time.sleep(3)
sags = [f"udp sport {9100 + n} limit rate over 150 kbytes/second burst 20 kbytes drop" for n in range(1, 5) if not CONTROL]
firewall("udp sport 9100 meta length > 500 numgen inc mod 33 0 drop", *sags)
time.sleep(14)
firewall()
await_end(sent, feed, 4)
result = Result(sent, sink)
given(len(result.delays) > 300, result)
verdict(not result.missing, f"the receiver on the good line: {result}; the edge logged {len(chain.log('edge', 'output_trouble', 'output_gap'))} troubles")

#!/usr/bin/env python3
"""Two encoders' ports were the wrong way round in the first plan, and an applied plan has put that right. The only source then loses its state folder and starts again.
Right outcome: the plan "outlasts a lost disk", so oslo, which has a right to `final` alone, gets no picture of `studio`.
With the argument `control`, the folder is kept. With `moved`, the ports were not swapped: studio's encoder only came to final's old port."""
import shutil
import sys
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import apply, await_start, deploy, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.ts import frames

PLAN = TWO_RELAYS.replace("5000", "%d") + """oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
[feeds.studio]
sources = ["source"]
input = "udp://127.0.0.1:%d"
[[rights]]
feeds = ["final"]
to = ["oslo"]
"""
clips = frames(clip(45, audio="-an")), frames(clip(45, "-vf negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", audio="-an"))
decoder = Sink(6000)
start(*deploy(PLAN % (5001, 5002 if "moved" in sys.argv[1:] else 5000)))
await_start()
time.sleep(3)
apply(PLAN % (5000, 5001))
time.sleep(2)
final, studio = encode(clips[0], 5000), encode(clips[1], 5001)
playing(decoder)
time.sleep(3)
stop("source")
stopped = time.time()
if not CONTROL:
    shutil.rmtree("hosts/source/node.state")
start("source")
time.sleep(16)
(right, owed), (wrong, _) = (got(sent, decoder.data, stopped, stopped + 14) for sent in (final, studio))
verdict(right and not wrong, f"in 14 s from the restart, oslo got {right} of final's {owed} frames, and {wrong} of studio's")

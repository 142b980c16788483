#!/usr/bin/env python3
"""While the only source is down, the operator swaps two feeds' input ports, and applies the plan. The source comes back with its disk.
Right outcome: it catches up, and oslo, which has a right to `final` alone, gets no picture of `studio`.
With the argument `control`, the plan is applied before the source stops."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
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
start(*deploy(PLAN % (5001, 5000)))
await_start()
time.sleep(3)
apply(PLAN % ((5000, 5001) if CONTROL else (5001, 5000)))
time.sleep(2)
stop("source")
apply(PLAN % (5000, 5001))
final, studio = encode(clips[0], 5000), encode(clips[1], 5001)
started = time.time()
start("source")
time.sleep(18)
(right, owed), (wrong, _) = (got(sent, decoder.data, started, started + 16) for sent in (final, studio))
verdict(right and not wrong, f"in 16 s from its start, oslo got {right} of final's {owed} frames, and {wrong} of studio's")

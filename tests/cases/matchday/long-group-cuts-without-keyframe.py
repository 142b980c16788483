#!/usr/bin/env python3
"""Oslo is switched to a studio feed whose groups of pictures last 20 s. The switch is timed 2 s after one of its keyframes, and nothing fails.
Right outcome: the channel cuts at the studio's next keyframe. With the argument `control`, its groups last 10 s."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.situations.channels import Feeds

GROUP = 300 if CONTROL else 600
feeds = Feeds(55, "a", "studio", groups={"a": 30, "studio": GROUP})
start(*deploy(feeds.plan('[edges.oslo]\nstatus.listen = 7083\nchannel = { feed = "a", outputs = "udp://127.0.0.1:6000?late=1s" }\n')))
await_start()
decoder = Sink(6000)
feeds.play()
zero = time.time()
until(zero + 12)
order("switch", "studio", "oslo", "--at", date(zero + 22.5))
until(zero + 46)
shown = feeds.shown(decoder)
cut = next((n for name, n in shown if name == "studio"), None)
given(cut, "the switch was not made")
verdict(cut % GROUP == 0, f"the channel cut in {-cut % GROUP} pictures before a keyframe; the decoder got {feeds.told(shown, zero)}")

#!/usr/bin/env python3
"""ristsender feeds a source with the manual's `buffer=200`, over a radio link of one and a half times the feed's rate. The link stalls for 2 s, and then
delivers what it held, in order. The input takes that backlog for a path that has grown, and every site plays it late, with no gap.
Right outcome: what comes after the buffer is skipped and logged, so no picture plays over 100 ms later than usual.
With `control` the link is ten times as fast as the feed."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.slow_path import SlowPath
from tests.rig.loopback.small_set import Set

nodes = Set({"a": ["rist://@127.0.0.1:5100?buffer=200"]})
# The feed has about 150 datagrams a second.
link = SlowPath(4100, spacing=1 / (1500 if CONTROL else 240))
spawn("ristsender -i udp://127.0.0.1:4000 -o rist://127.0.0.1:4100?buffer=200".split())
time.sleep(1)
Encoder(Stream(1, size=2400), Leg(4000, "udp"))
nodes.await_playing()
link.held_until = time.time() + 2
time.sleep(14)
delays = [picture.delay for picture in nodes.shown()]
usual = sorted(delays[:150])[75]
given(delays[-1] < usual + 0.1, "the link did not catch up")
late = [delay - usual for delay in delays if delay > usual + 0.1]
verdict(not late, f"{len(late)} pictures played late, by up to {max(late, default=0):.2f} s; the site logged {nodes.frames_in_gaps()} in gaps")

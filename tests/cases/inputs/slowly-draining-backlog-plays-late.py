#!/usr/bin/env python3
"""A line with 6% of headroom stalls for 2 s, and then delivers what it held, in order. The queue shrinks all the time, by 15 ms in 250 ms.
The source takes that for a level, and moves its line of time, so every site plays up to 2 s late for half a minute.
Right outcome: overdue pictures are skipped and logged, and none plays over 100 ms later than usual. With `control` the line has 50% of headroom."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set

nodes = Set({"a": ["rtp://127.0.0.1:5000"]})
leg = Leg(5000)
Encoder(Stream(1, size=1000), leg)
nodes.await_playing()
began = time.time()
while (since := time.time() - began) < 15:
    leg.delay = max(0, 2 - since * (1 - 1 / (1.5 if CONTROL else 1.06)))
    time.sleep(0.002)
delays = [picture.delay for picture in nodes.shown()]
usual = sorted(delays[:150])[75]
late = [delay - usual for delay in delays if delay > usual + 0.1]
verdict(not late, f"{len(late)} pictures played late, by up to {max(late, default=0):.2f} s; the site logged {nodes.frames_in_gaps()} in gaps")

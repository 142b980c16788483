#!/usr/bin/env python3
"""One encoder has long been feeding two RTP legs, of which one is 4 s behind. The source first hears them in mid-stream, as when it is started
during a match. The slow leg is first in the list, and nothing fails. With `dies` it is second, and the fast leg dies 2 s after the start.

Right outcome: no picture twice, and none out of order. With `control` the source hears the encoder from its beginning."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

LAG, dies = 4, "dies" in sys.argv
joins = 0 if CONTROL else 6
feed = frames(clip(20, mux="-omit_video_pes_length 0"))
legs = ["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"]
rig = Chain(input=legs if dies else legs[::-1])
time.sleep(3)
slow = [one for one in feed if one[0] + LAG >= joins]
later(slow[0][0] + LAG - joins + .01, lambda: play(slow, rtp(udp(5002))))
play([one for one in feed if joins <= one[0] < (joins + 2 if dies else 99)], rtp(udp()))
time.sleep(LAG + 2 + (18 - joins if dies else 0))
index = {data[:188]: n for n, (_, data) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
twice, back = len(order) - len(set(order)), [f"{a}->{b}" for a, b in zip(order, order[1:]) if b <= a]
verdict(len(order) > 200 and not twice and not back, f"{twice} pictures played twice; steps back: {', '.join(back) or 'none'}")

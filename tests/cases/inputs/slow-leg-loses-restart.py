#!/usr/bin/env python3
"""One encoder feeds two RTP legs, the second 2 s behind. Neither leg loses anything. The encoder stops for 0.5 s and starts again.

Right outcome: the new run plays from its first picture, a keyframe, as it does with one leg. Control: the second leg is 0.5 s behind."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
LAG = 0.5 if CONTROL else 2

before, after = frames(clip(6, mux=STATED)), frames(clip(6, mux=STATED + " -output_ts_offset 500"))
feed = before + [(at + 6.5, data) for at, data in after]
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
later(LAG, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(LAG + 2)
order = rig.sink.order_of(after)
lost = sorted(set(range(1, len(after))) - set(order))
verdict(len(lost) <= rig.excused(), f"{len(lost)} pictures of the new run never played, which began at its picture {order[0]}; {rig.gaps()} logged as gaps")

#!/usr/bin/env python3
"""One encoder feeds two RTP legs, the second 2 s behind. The first dies for good, between two pictures. The second loses nothing.

Right outcome: a pause, a logged hole, and then every picture from the next keyframe on. Control: the second leg is 0.5 s behind."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
LAG = 0.5 if CONTROL else 2

feed = frames(clip(10, mux=STATED))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
later(LAG, lambda: play(feed, rtp(udp(5002))))
play(feed[:170], rtp(udp()))
time.sleep(LAG + 6.5)
lost = sorted(set(range(1, len(feed))) - set(rig.sink.order_of(feed)))
verdict(rig.holes() > 0 and len(set(lost) - set(range(169, 180))) <= rig.excused(), f"{len(lost)} pictures never played: {lost[:12]}; {rig.gaps('not received in time')} logged as not received in time")

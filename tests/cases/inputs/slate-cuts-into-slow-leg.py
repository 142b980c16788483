#!/usr/bin/env python3
"""A source has three legs: the match, the same match 2 s later, and a looped slate. The first dies; the second is whole throughout.
Right outcome: the second goes on at one of its next two keyframes, and the break is logged. With `control` nothing is sent on the third."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
slate = frames(clip(8, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED))
live = frames(clip(20, mux=STATED + " -output_ts_offset 1000"))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002", "rtp://127.0.0.1:5004"])
time.sleep(1)
if not CONTROL:
    later(.5, lambda: play([(8 * turn + t, data) for turn in range(3) for t, data in slate], rtp(udp(5004), 8)))
later(0, lambda: play([one for one in live if one[0] < 12], rtp(udp())))
time.sleep(2)
result = rig.finish(play(live, rtp(udp(5002))))
verdict(rig.alive() and rig.holes() > 0 and len(result.missing) <= 61 + rig.excused(),
        f"{len(result.missing)} of {result.sent} pictures of the match missing {result.missing[:1] + result.missing[-1:]}; {rig.gaps()} logged")

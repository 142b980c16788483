#!/usr/bin/python3 -B
"""Two sources wait for one encoder, whose path to the leader is 0.7 s the longer, as over SRT or RIST. The encoder starts, and nothing fails.

Right outcome: each picture plays, or is logged as a gap. Control: the standby has the longer path."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import in_background
from tests.rig.ts import frames

feed = frames(clip(8, "-c:v libx264 -preset ultrafast -g 60 -b:v 600k", "-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
near, far = (5000, 5002) if CONTROL else (5002, 5000)
in_background(play, feed, rtp(udp(near)))
time.sleep(0.7)
result = rig.finish(play(feed, rtp(udp(far))))
verdict(len(result.missing) == rig.gaps() and not result.foreign,
        f"{result}; {rig.gaps()} were logged as gaps: { {gap['cause'] for gap in rig.log('edge', 'gap')} }")

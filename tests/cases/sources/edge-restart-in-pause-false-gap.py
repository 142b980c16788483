#!/usr/bin/python3 -B
"""Two sources have one encoder, the standby 2 s later. The leader is killed, and the edge pauses for the difference. In that pause the edge
is killed and started again.

Right outcome: it logs as gaps the pictures that it did not play, and no others. Control: the leader is left alone."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(14, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
if not CONTROL:
    later(8, rig.nodes["source"].kill)
later(9.5, lambda: rig.restart("edge"))
later(2, lambda: play(feed, rtp(udp(5002))))
result = rig.finish(play(feed, rtp(udp())), 5)
# A kill can fall between a frame's output and the note of it.
verdict(abs(len(result.missing) - rig.gaps()) <= 2, f"{len(result.missing)} pictures were not played, and {rig.gaps()} were logged as gaps")

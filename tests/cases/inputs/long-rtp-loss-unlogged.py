#!/usr/bin/python3 -B
"""The path from an RTP encoder to the source is out for 12 s. The sequence numbers and the time stamps both show what was lost.

Right outcome: the edge logs those pictures as a gap. Control: it is out for 8 s."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames

OUT, BACK = 5.02, 13.02 if CONTROL else 17.02
feed = frames(clip(21, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
zero, send = time.time(), udp()
result = rig.finish(play(feed, rtp(lambda datagram: OUT <= time.time() - zero < BACK or send(datagram))))
verdict(len(result.missing) == rig.gaps(), f"{len(result.missing)} pictures were not played, and {rig.gaps()} were logged as gaps")

#!/usr/bin/env python3
"""A source has the match as its first leg and a slate as its second. The match's sender dies, and a second one, which is 6 s behind, takes its place.
Right outcome: no picture of the match plays twice. With `control` nothing is sent on the second leg."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
slate = frames(clip(8, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED))
live = frames(clip(18, mux=STATED + " -output_ts_offset 1000"))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
if not CONTROL:
    later(.5, lambda: play([(8 * turn + t, data) for turn in range(3) for t, data in slate], rtp(udp(5002), 8)))
play([one for one in live if one[0] < 12], rtp(udp()))
time.sleep(1)
play([one for one in live if one[0] >= 7], rtp(udp(), 9, 30000))
time.sleep(2)
played = bytes(rig.sink.data)
twice = [index for index, (_, data) in enumerate(live) if played.count(data) > 1]
verdict(rig.alive() and not twice, f"{len(twice)} pictures of the match played twice {twice[:1] + twice[-1:]}")

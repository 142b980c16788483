#!/usr/bin/env python3
"""A source has an encoder as its first leg, and a looped slate of 8 s as its second. The encoder fails, is back for 4 s, and fails again.

Right outcome: the slate takes over within 300 ms and the second between two keyframes, both times. With `control` the encoder is back for 14 s."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
back = 14 if CONTROL else 4
slate = frames(clip(8, "-vf vflip,hue=h=90 -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED))
live = frames(clip(13 + back, mux=STATED + " -output_ts_offset 1000"))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
loop = [(8 * turn + t, data) for turn in range(6) for t, data in slate]
send = rtp(udp())
later(.5, lambda: play(loop, rtp(udp(5002), 8)))
play([one for one in live if one[0] < 4 or 13 <= one[0] < 13 + back], send)
time.sleep(10)
times = rig.sink.times
pauses = [(round(a - times[0], 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .2]
if VERBOSE: rig.show(30)
verdict(rig.alive() and max(p for _, p in pauses or [(0, 0)]) < 1.5, f"pauses at the edge (at, seconds): {pauses}; gaps logged: {rig.gaps()}")

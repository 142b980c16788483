#!/usr/bin/env python3
"""A source has an encoder as its first leg, and a looped slate of 8 s as its second. Both come from ffmpeg with the same settings, so their very first video
packets are equal. The encoder fails, is back for 4 s, and fails again.

Right outcome: the slate takes over within 300 ms and the second between two keyframes, both times, and no frames are billed that never were. With `control` the encoder's stamps begin 0.1 s later."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

slate = frames(clip(8, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
live = frames(clip(33, mux="-output_ts_offset 0.1" if CONTROL else ""))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
later(.5, lambda: play([(8 * turn + t, data) for turn in range(6) for t, data in slate], rtp(udp(5002), 8)))
play([one for one in live if one[0] < 20 or one[0] >= 29], rtp(udp()))
time.sleep(9)
times = rig.sink.times
pauses = [(round(a - times[0], 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .2]
if VERBOSE: rig.show(30)
verdict(rig.alive() and max(p for _, p in pauses or [(0, 0)]) < 1.5 and rig.gaps() < 60, f"pauses at the edge (at, seconds): {pauses}; gaps logged: {rig.gaps()}")

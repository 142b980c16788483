#!/usr/bin/env python3
"""A source has two encoders as its legs. The backup was started 8 s after the main one, so its stamps are 8 s lower. The main one's line is down for
a second, and 4 s later for good. Right outcome: the backup takes over within a second, both times. With `control` the stamps are 100 s apart."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0 -output_ts_offset "
main = frames(clip(17, mux=STATED + "1000"))
backup = frames(clip(27, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED + ("900" if CONTROL else "992")))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
later(0, lambda: play([one for one in main if not 12 <= one[0] < 13], rtp(udp())))
time.sleep(.2)
play(backup, rtp(udp(5002), 8))
times = rig.sink.times
pauses = [(round(a - times[0], 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .2]
if VERBOSE: rig.show(30)
verdict(rig.alive() and max(p for _, p in pauses or [(0, 0)]) < 1, f"pauses at the edge (at, seconds): {pauses}; gaps logged: {rig.gaps()}")

#!/usr/bin/env python3
"""Two sources have two encoders, which count their stamps from one value, as two ffmpegs do. The standby's was started 9 s before
the leader's. The leader is killed just before the standby's next keyframe.

Right outcome: the edge logs no more frames as lost than fit in the time that it was dark. Control: it was started 12 s before."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

EARLIER, KILL_AT, END = 12 if CONTROL else 9, 14.8, 21
main = frames(clip(END))
other = frames(clip(EARLIER + END, video="-c:v libx264 -preset ultrafast -g 30 -b:v 500k"))[EARLIER * 30:]
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(0, lambda: play(other, rtp(udp(5002))))
later(KILL_AT, rig.nodes["source"].kill)
zero = play(main, rtp(udp()))[0][0]
times = [t for t in rig.sink.times if t > zero + KILL_AT] + [time.time()]
dark = max(b - a for a, b in zip(times, times[1:]))
logged = rig.gaps() - rig.excused()
if VERBOSE: rig.show(30)
verdict(dark < 2 and logged <= dark * 30 + 5, f"the edge was dark for {dark:.2f} s at 30 fps, and logged {logged} frames as gaps")

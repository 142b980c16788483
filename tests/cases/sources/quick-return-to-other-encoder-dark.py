#!/usr/bin/env python3
"""Two sources have two encoders, which count their stamps from one value, as two ffmpegs do. The standby's was started 4 s before
the leader's. The leader stalls for 1 s, so the standby takes over, and 2 s later the standby is killed.

Right outcome: edges wait for a keyframe at most, which is a second. Control: it is killed 7 s later."""
import signal, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

EARLIER, STALL_AT, END = 4, 11, 27
kill_at = STALL_AT + 1 + (7 if CONTROL else 2)
main = frames(clip(END))
other = frames(clip(EARLIER + END, video="-c:v libx264 -preset ultrafast -g 30 -b:v 500k"))[EARLIER * 30:]
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(0, lambda: play(other, rtp(udp(5002))))
later(STALL_AT, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
later(STALL_AT + 1, lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
later(kill_at, rig.nodes["standby"].kill)
zero = play(main, rtp(udp()))[0][0]
times = [t for t in rig.sink.times if t > zero + STALL_AT] + [time.time()]
dark = max(b - a for a, b in zip(times, times[1:]))
if VERBOSE: rig.show(30)
verdict(dark < 2, f"the edge was dark for {dark:.2f} s")

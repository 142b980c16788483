#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 2 s behind. The leader is stopped for 4 s, and the standby takes over cleanly.
Then the old leader wakes. It is a race, so this runs six worlds at once.

Right outcome: its waking adds nothing to the cut of a cold standby, which is at most 75 pictures. Control: it never wakes."""
import signal, subprocess, sys, time

if "one" not in sys.argv:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, "one", str(n)], stdout=subprocess.PIPE, text=True) for n in range(6) if not time.sleep(0.7)]
    lost = [int(run.communicate()[0].split()[-1]) for run in runs]
    print("PASS:" if max(lost) <= 75 else "FAIL:", "pictures lost in each world:", lost)
    sys.exit(max(lost) > 75)

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, SECONDS = 2, 17
feed = frames(clip(SECONDS, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(8, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
if not CONTROL:
    later(12 + 0.05 * int(sys.argv[-1]), lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
play(feed, rtp(udp()))
time.sleep(LAG + 2)
given = rig.sink.pictures_of(feed)
order, times = [n for n, _ in given], [t for _, t in given]
print(len(set(range(200, len(feed))) - set(order)) - rig.excused())

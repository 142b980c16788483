#!/usr/bin/env python3
"""Two sources have one encoder, which states no picture lengths, as ffmpeg by default. The standby's input is 4 s behind. The leader is cut
off for 3.4 s, and the standby takes over and waits for its input. It is a race, so this runs ten worlds at once.

Right outcome: edges pause for the lag, and lose only the one cut of a cold standby, at most 75 pictures. Control: the leader stays cut off."""
import subprocess, sys, time

if "one" not in sys.argv:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, "one", str(n)], stdout=subprocess.PIPE, text=True) for n in range(10) if not time.sleep(0.7)]
    lost = [int(run.communicate()[0].split()[-1]) for run in runs]
    print("PASS:" if max(lost) <= 75 else "FAIL:", "pictures lost in each world:", lost)
    sys.exit(max(lost) > 75)

from tests.rig.case import CONTROL, VERBOSE
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, CUT_AT = 4, 8 + 0.013 * int(sys.argv[-1])
feed = frames(clip(15))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(2)
later(LAG + 0.009 * int(sys.argv[-1]), lambda: play(feed, rtp(udp(5002))))
later(CUT_AT, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
if not CONTROL:
    later(CUT_AT + 3.4, firewall)
play(feed, rtp(udp()))
time.sleep(LAG + 2)
order = rig.sink.order_of(feed)
if VERBOSE: print([line["message"] for line in rig.log("standby", "epoch")], file=sys.stderr)
print(len(set(range(200, len(feed) - 2)) - set(order)) - rig.excused())

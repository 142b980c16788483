#!/usr/bin/env python3
"""Two sources have one encoder, which states no picture lengths, as ffmpeg by default. The standby's input is 4 s behind. The leader is cut
off for 3.4 s, and the standby takes over and waits for its input. It is a race, so this runs ten worlds at once.

Right outcome: edges pause for the lag, and lose at most 12 pictures. Control: the leader stays cut off."""
import subprocess, sys, time
sys.dont_write_bytecode = True
if "one" not in sys.argv:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, "one", str(n)], stdout=subprocess.PIPE, text=True) for n in range(10) if not time.sleep(0.7)]
    lost = [int(run.communicate()[0].split()[-1]) for run in runs]
    print("PASS:" if max(lost) <= 12 else "FAIL:", "pictures lost in each world:", lost)
    sys.exit(max(lost) > 12)
from rig import *
LAG, CUT_AT = 4, 8 + 0.013 * int(sys.argv[-1])
feed = frames(clip(15))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(2)
later(LAG + 0.009 * int(sys.argv[-1]), lambda: play(feed, rtp(udp(5002))))
later(CUT_AT, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
if "control" not in sys.argv:
    later(CUT_AT + 3.4, firewall)
play(feed, rtp(udp()))
time.sleep(LAG + 2)
index = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
if VERBOSE: print([line["message"] for line in rig.log("standby", "epoch")], file=sys.stderr)
print(len(set(range(200, len(feed) - 2)) - set(order)) - rig.excused())

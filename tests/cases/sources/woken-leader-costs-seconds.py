#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 2 s behind. The leader is stopped for 4 s, and the standby takes over cleanly.
Then the old leader wakes. It is a race, so this runs six worlds at once.

Right outcome: its waking costs at most 12 pictures in each. Control: it never wakes."""
import subprocess, sys, time
sys.dont_write_bytecode = True
if "one" not in sys.argv:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, "one", str(n)], stdout=subprocess.PIPE, text=True) for n in range(6) if not time.sleep(0.7)]
    lost = [int(run.communicate()[0].split()[-1]) for run in runs]
    print("PASS:" if max(lost) <= 12 else "FAIL:", "pictures lost in each world:", lost)
    sys.exit(max(lost) > 12)
from rig import *
LAG, SECONDS = 2, 17
feed = frames(clip(SECONDS, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(8, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
if "control" not in sys.argv:
    later(12 + 0.05 * int(sys.argv[-1]), lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
play(feed, rtp(udp()))
time.sleep(LAG + 2)
index, data = {frame[:188]: n for n, (_, frame) in enumerate(feed)}, bytes(rig.sink.data)
given = [(index[p], rig.sink.times[bisect.bisect_right(rig.sink.offsets, at * 188) - 1])
         for at, p in enumerate(packets(data)) if p in index and pid(p) == 0x100]
order, times = [n for n, _ in given], [t for _, t in given]
print(len(set(range(200, len(feed))) - set(order)) - rig.excused())

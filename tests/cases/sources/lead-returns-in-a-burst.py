#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 2 s behind. The leader's input is out for 4 s, so the standby leads. Six seconds
after that input is back, the standby is killed, and the first source, whose input is 2 s ahead, takes over.
With `pause` the first source is stopped for those 4 s instead.

Right outcome (docs/redundancy.md): no picture is lost, and frames leave 4% faster until the difference is gone.
Control: the first source is killed and restarted in those 4 s, so that it has no memory of having led."""
import sys
sys.dont_write_bytecode = True
from rig import *
control = sys.argv[1:2] == ["control"]
LAG, SECONDS = 2, 22
feed = frames(clip(SECONDS, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
if control:
    later(8, rig.nodes["source"].kill)
    later(12, lambda: rig.start("source"))
elif "pause" in sys.argv:
    later(8, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
    later(12, lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
else:
    later(8, lambda: firewall("udp dport 5000 drop"))
    later(12, firewall)
later(18, rig.nodes["standby"].kill)
play(feed, rtp(udp()))
time.sleep(4)
index, data = {frame[:188]: n for n, (_, frame) in enumerate(feed)}, bytes(rig.sink.data)
given = [(index[p], rig.sink.times[bisect.bisect_right(rig.sink.offsets, at * 188) - 1])
         for at, p in enumerate(packets(data)) if p in index and pid(p) == 0x100]
order, times = [n for n, _ in given], [t for _, t in given]
most = max(bisect.bisect_left(times, t + 0.02) - at for at, t in enumerate(times))
lost = len(set(range(400, len(feed))) - set(order))
verdict(most <= 3 and lost <= 12 + rig.excused(), f"at most {most} pictures left the edge within 20 ms; {lost} were lost at the takeover")

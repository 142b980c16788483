#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 4 s behind. The leader is killed. 1.4 s later, while the standby waits for its
input to catch up, it is restarted.

Right outcome: a gap, but no picture twice. Control: the standby is not restarted."""
import sys
sys.dont_write_bytecode = True
from rig import *
control = sys.argv[1:2] == ["control"]
LAG, SECONDS = 4, 13
feed = frames(clip(SECONDS, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(8.05, rig.nodes["source"].kill)
if not control:
    later(9.45, lambda: rig.restart("standby"))
play(feed, rtp(udp()))
time.sleep(LAG + 2)
index, data = {frame[:188]: n for n, (_, frame) in enumerate(feed)}, bytes(rig.sink.data)
given = [(index[p], rig.sink.times[bisect.bisect_right(rig.sink.offsets, at * 188) - 1])
         for at, p in enumerate(packets(data)) if p in index and pid(p) == 0x100]
order, times = [n for n, _ in given], [t for _, t in given]
twice, back = len(order) - len(set(order)), [f"{a}->{b}" for a, b in zip(order, order[1:]) if b <= a]
verdict(len(order) > 300 and not twice and not back, f"{twice} pictures played twice; steps back: {', '.join(back) or 'none'}")

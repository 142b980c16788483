#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 150 ms later. The leader is killed. 3 s later the encoder's stamps
step on by half a second, as at a splice, while its pictures keep their pace.

Right outcome: edges see nothing of the takeover, so the delay of frames moves by no more than 16 ms at once. Control: the stamps do not step."""
import statistics, sys
sys.dont_write_bytecode = True
from rig import *
LAG, KILL_AT, STEP_AT, END = 0.15, 8, 11, 14
mux = "-omit_video_pes_length 0"
feed = frames(clip(END, mux=mux))
if "control" not in sys.argv:
    feed[STEP_AT * 30:] = frames(clip(END, mux=mux + " -output_ts_offset 0.5"))[STEP_AT * 30:]
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(3)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(KILL_AT, rig.nodes["source"].kill)
delays = rig.finish(play(feed, rtp(udp()))).delays
before, after = (statistics.median(delays[n] for n in range(start * 30, start * 30 + 30) if n in delays) for start in (STEP_AT - 1, STEP_AT))
verdict(abs(after - before) <= 16, f"frames left {before:.0f} ms after they were sent, and a second later {after:.0f} ms")

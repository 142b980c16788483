#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 150 ms later. The leader is killed. 3 s later the encoder's stamps
step on by half a second, as at a splice, while its pictures keep their pace.

Right outcome: edges see nothing of the takeover, so the delay of frames moves by no more than 16 ms at once. Control: the stamps do not step."""
import statistics, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, KILL_AT, STEP_AT, END = 0.15, 8, 11, 14
mux = "-omit_video_pes_length 0"
feed = frames(clip(END, mux=mux))
if not CONTROL:
    feed[STEP_AT * 30:] = frames(clip(END, mux=mux + " -output_ts_offset 0.5"))[STEP_AT * 30:]
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(KILL_AT, rig.nodes["source"].kill)
delays = rig.finish(play(feed, rtp(udp()))).delays
before, after = (statistics.median(delays[n] for n in range(start * 30, start * 30 + 30) if n in delays) for start in (STEP_AT - 1, STEP_AT))
verdict(abs(after - before) <= 16, f"frames left {before:.0f} ms after they were sent, and a second later {after:.0f} ms")

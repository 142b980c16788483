#!/usr/bin/env python3
"""Each of two sources has an ffmpeg encoder of its own, with other pictures and other stamps. Both start at the same time, as for a
kick-off. Six seconds later the leader's host stalls for 0.3 s, and a little later it dies.

Right outcome: the edge changes encoder only at a keyframe. Control: the second encoder starts 2 s later."""
import signal, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

STATED = "-omit_video_pes_length 0"
feeds = [frames(clip(14, mux=STATED + " -output_ts_offset 1000")),
         frames(clip(14, "-vf hflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 400k", STATED + " -output_ts_offset 5000"))]
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(2 if CONTROL else 0.1, lambda: play(feeds[1], rtp(udp(5002), ssrc=8, first=30000)))
later(6.3, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
later(6.6, lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
later(10.4, rig.nodes["source"].kill)
play(feeds[0], rtp(udp()))
time.sleep(1)
index = {frame[:188]: ("AB"[e], n) for e, feed in enumerate(feeds) for n, (_, frame) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
wrong = [f"{a[0]}{a[1]}->{b[0]}{b[1]}" for a, b in zip(order, order[1:]) if a[0] != b[0] and b[1] % 30]
if VERBOSE: rig.show(30); print(order[:2], rig.log("edge", "playing"))
verdict(len(order) > 300 and not wrong, f"changes of encoder between keyframes: {', '.join(wrong) or 'none'}; frames logged as gaps: {rig.gaps()}")

#!/usr/bin/python3 -B
"""Two sources have the same looped slate as their second leg. The encoder reaches only the standby, for 7 s, and is then out for 5 s.
Meanwhile the leader, which has played its slate throughout, is killed.

Right outcome: the edge is never dark for 4 s, and plays the match at the usual latency. Control: the standby has another slate."""
import json, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import frames

STATED, OUT, BACK = "-omit_video_pes_length 0", 6.7, 11.4
for name, hue in ("first", 90), ("second", 180 if CONTROL else 90):
    open(f"{name}.ts", "wb").write(clip(5, f"-vf hue=h={hue} -c:v libx264 -preset ultrafast -g 30 -b:v 300k", STATED))
feed = frames(clip(28, "-c:v libx264 -preset veryfast -bf 2 -g 30 -b:v 600k", STATED))
legs = lambda port, slate: [f"rtp://127.0.0.1:{port}", f"file://{DIR}/{slate}.ts?loop=1"]
rig = Chain(input=legs(5000, "first"), edits={"standby": {'"rtp://127.0.0.1:5002"': json.dumps(legs(5002, "second"))}})
rig.add_standby()
time.sleep(6)
later(OUT + 1.7, rig.nodes["source"].kill)
zero, send = time.time(), udp(5002)
sent = play(feed, rtp(lambda datagram: OUT <= time.time() - zero < BACK or send(datagram)))
times, played = [*rig.sink.times, time.time()], rig.sink.pictures_of(feed)
dark = max(b - a for a, b in zip(times, times[1:]))
delay = played[-1][1] - sent[played[-1][0]][0] if played else float("inf")
if VERBOSE: rig.show(30)
verdict(dark < 4 and delay < 1.5, f"dark for {dark:.1f} s; at the end the match played {delay:.2f} s after it was sent")

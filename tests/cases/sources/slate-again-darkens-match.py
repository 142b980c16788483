#!/usr/bin/python3 -B
"""Two sources have one encoder, the standby 0.3 s later, and each has the same looped slate as its second leg. The slate plays before the
match. Seven seconds into it the encoder is out for 5 s, and 2 s into that the leader is killed.

Right outcome: the edge is never dark for 4 s, and plays the match from 4 s after the encoder is back. Control: the standby has another slate."""
import json, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import frames

STATED, OUT, BACK, LAG = "-omit_video_pes_length 0", 7.3, 12, 0.3
for name, hue in ("first", 90), ("second", 180 if CONTROL else 90):
    open(f"{name}.ts", "wb").write(clip(5, f"-vf hue=h={hue} -c:v libx264 -preset ultrafast -g 30 -b:v 300k", STATED))
feed = frames(clip(28, "-c:v libx264 -preset veryfast -bf 2 -g 30 -b:v 600k", STATED))
legs = lambda port, slate: [f"rtp://127.0.0.1:{port}", f"file://{DIR}/{slate}.ts?loop=1"]


def encode(port):
    zero, send = time.time(), udp(port)
    play(feed, rtp(lambda datagram: OUT <= time.time() - zero < BACK or send(datagram)))


rig = Chain(input=legs(5000, "first"), edits={"standby": {'"rtp://127.0.0.1:5002"': json.dumps(legs(5002, "second"))}})
rig.add_standby()
time.sleep(4)
later(OUT + 2, rig.nodes["source"].kill)
later(LAG, lambda: encode(5002))
encode(5000)
times = [*rig.sink.times, time.time()]
time.sleep(2)
dark = max(b - a for a, b in zip(times, times[1:]))
lost = len(set(range((BACK + 4) * 30, len(feed) - 1)) - set(rig.sink.order_of(feed)))
if VERBOSE: rig.show(30)
verdict(dark < 4 and lost <= rig.excused(), f"dark for {dark:.1f} s; {lost} pictures were not played from 4 s after the encoder was back")

#!/usr/bin/python3 -B
"""Two sources have one encoder, and the leader has a looped slate as its second leg. The path from the encoder to the leader fails for 10 s.
The standby has every picture all the while.

Right outcome: the edge loses at most 2 s of the match. Control: there is no slate."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import in_background
from tests.rig.ts import frames

STATED, OUT, BACK = "-omit_video_pes_length 0", 8, 18
open("slate.ts", "wb").write(clip(5, "-vf hue=h=90 -c:v libx264 -preset ultrafast -g 30 -b:v 300k", STATED))
feed = frames(clip(24, mux=STATED))
rig = Chain(input=["rtp://127.0.0.1:5000"] + ([] if CONTROL else [f"file://{DIR}/slate.ts?loop=1"]))
rig.add_standby()
time.sleep(4)
in_background(play, feed, rtp(udp(5002)))
zero, send = time.time(), udp()
play(feed, rtp(lambda datagram: OUT <= time.time() - zero < BACK or send(datagram)))
time.sleep(2)
lost = len(set(range(5 * 30, len(feed) - 1)) - set(rig.sink.order_of(feed)))
verdict(lost <= 60, f"{lost} pictures of the match were not played; the standby took over {len(rig.log('standby', 'epoch'))} times")

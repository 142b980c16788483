#!/usr/bin/python3 -B
"""A feed of two programs comes by two RTP legs. The second is 3 s behind, and comes up in mid-picture, a second after the first has died in mid-picture.
Right outcome: it goes on from where the first ended, and no picture plays twice. With `control` the feed has one program."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import DATAGRAM, frames

TWO = "-map 0:v -map 0:v -map 1:a -filter:v:1 negate -program st=0:st=2 -program st=1"
feed = frames(clip(12, mux="-omit_video_pes_length 0 " + ("" if CONTROL else TWO)))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
play(feed[:180] + [(feed[180][0], feed[180][1][:DATAGRAM])], rtp(udp()))
time.sleep(1)
play([(feed[120][0], feed[120][1][DATAGRAM:])] + feed[121:], rtp(udp(5002)))
time.sleep(2)
played = rig.sink.order_of(feed)
back = [(a, b) for a, b in zip(played, played[1:]) if b <= a]
verdict(rig.alive() and len(played) > 250 and not back, f"{len(played) - len(set(played))} pictures played twice; steps back: {back}")

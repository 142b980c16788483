#!/usr/bin/python3 -B
"""A feed of two programs comes whole from its multiplexer, over RTP. Its path stalls for 2 s in a keyframe, and then delivers all that it held.
Right outcome: that picture plays whole or not at all. With `control` the feed has one program."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import DATAGRAM, frames, packets, pid

TWO = "-map 0:v -map 0:v -map 1:a -filter:v:1 negate -program st=0:st=2 -program st=1"
feed = frames(clip(10, mux="-omit_video_pes_length 0 " + ("" if CONTROL else TWO)))
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(1)
held = [(4, feed[120][1][DATAGRAM:])] + feed[121:]
play(feed[:120] + [(4, feed[120][1][:DATAGRAM])] + [(max(t, 6 + (t - 4) / 100), data) for t, data in held], rtp(udp()))
time.sleep(3.5)
video = lambda data: b"".join(p for p in packets(data) if pid(p) == 0x100)
sent, played = {video(data) for _, data in feed}, [video(data) for _, data in frames(bytes(rig.sink.data))]
wrong = [n for n, picture in enumerate(played) if picture not in sent]
verdict(rig.alive() and len(played) > 200 and not wrong, f"{len(played)} pictures played; those with stray or missing packets: {wrong}")

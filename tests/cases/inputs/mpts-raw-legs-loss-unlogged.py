#!/usr/bin/python3 -B
"""A feed of two programs comes by two legs of raw UDP, one 1 s behind the other. Each has an outage of 2 s that begins in mid-picture, and
one second of the stream is in both. Right outcome: the pictures of that second are logged as a gap. With `control` the feed has one program."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.threads import later
from tests.rig.ts import DATAGRAM, frames


def with_outage(first, last):
    return feed[:first] + [(feed[first][0], feed[first][1][:DATAGRAM]), (feed[last][0], feed[last][1][DATAGRAM:])] + feed[last + 1:]


TWO = "-map 0:v -map 0:v -map 1:a -filter:v:1 negate -program st=0:st=2 -program st=1"
feed = frames(clip(10, mux="-omit_video_pes_length 0 " + ("" if CONTROL else TWO)))
rig = Chain(input=["udp://127.0.0.1:5000", "udp://127.0.0.1:5002"])
time.sleep(1)
later(0, lambda: play(with_outage(150, 210), udp()))
time.sleep(1)
play(with_outage(180, 240), udp(5002))
result = rig.finish(feed)
verdict(rig.alive() and len(result.missing) < 100 and len(result.missing) <= rig.gaps() + 2,
        f"the decoder lacks {len(result.missing)} of {result.sent} pictures; {rig.gaps()} are logged as gaps")

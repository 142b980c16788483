#!/usr/bin/python3 -B
"""A scrambled feed comes by two RTP legs, one 2 s behind the other. The faster dies in mid-picture, and the slower goes on at its next keyframe.
Right outcome: the edge logs no more frames as gaps than the decoder lacks. With `control` the feed is clear."""
import hashlib, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import DATAGRAM, frames, packets, payload, pid


def scrambled(p):
    body = payload(p)
    if pid(p) not in (0x100, 0x101) or not body:
        return p
    return p[:3] + bytes([p[3] | 0x80]) + p[4:188 - len(body)] + hashlib.shake_128(body).digest(len(body))


feed = frames(clip(12, mux="-omit_video_pes_length 0"))
if not CONTROL:
    feed = [(t, b"".join(map(scrambled, packets(data)))) for t, data in feed]
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
later(0, lambda: play(feed[:180] + [(feed[180][0], feed[180][1][:DATAGRAM])], rtp(udp())))
time.sleep(2)
result = rig.finish(play(feed, rtp(udp(5002))))
verdict(rig.alive() and len(result.missing) <= 30 + rig.excused() and rig.gaps() <= len(result.missing) + 2,
        f"the decoder lacks {len(result.missing)} of {result.sent} pictures; {rig.gaps()} are logged as gaps")

#!/usr/bin/python3 -B
"""The RTP path of a scrambled feed stalls for 0.6 s, and later for 2 s, each time in mid-picture. It then delivers all that it held.
Right outcome: as with a clear feed, at most the pictures that the stalls cut or make overdue are lost, and they are logged. With `control` the feed is clear."""
import hashlib, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import DATAGRAM, frames, packets, payload, pid


def scrambled(p):
    body = payload(p)
    if pid(p) not in (0x100, 0x101) or not body:
        return p
    return p[:3] + bytes([p[3] | 0x80]) + p[4:188 - len(body)] + hashlib.shake_128(body).digest(len(body))


def stalled(t):
    return next((ends + (t - begins) / 100 for begins, ends in ((4.0001, 4.6), (7.0001, 9)) if begins <= t < ends), t)


feed = frames(clip(12, mux="-omit_video_pes_length 0"))
if not CONTROL:
    feed = [(t, b"".join(map(scrambled, packets(data)))) for t, data in feed]
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(1)
play([(stalled(t + at * 2e-7), data[at:at + DATAGRAM]) for t, data in feed for at in range(0, len(data), DATAGRAM)], rtp(udp()))
result = rig.finish(feed, 3.5)
overdue = sum(stalled(t) - t > 1.2 for t, _ in feed)
verdict(rig.alive() and overdue <= len(result.missing) <= min(overdue + 4 + rig.excused(), rig.gaps()),
        f"the decoder lacks {len(result.missing)} of {result.sent} pictures, of which {overdue} reached the source too late; {rig.gaps()} are logged as gaps")

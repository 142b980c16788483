#!/usr/bin/python3 -B
"""A scrambled feed, whose muxer sets no random-access flag, has a slate. Its input drops out for 1.5 s.
Right outcome: the source has never seen a keyframe in this feed, so it does not wait for one, and the match is back within 5 s.
With `control` the muxer flags the keyframes."""
import hashlib, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import in_background
from tests.rig.ts import frames, packets, payload, pid


def scrambled(packet):
    body = payload(packet)
    if pid(packet) not in (0x100, 0x101) or not body:
        return packet
    head = bytearray(packet[: 188 - len(body)])
    head[3] |= 0x80
    if len(head) > 5 and not CONTROL:
        head[5] &= ~0x40
    return bytes(head) + hashlib.shake_128(body).digest(len(body))


feed = [(at, b"".join(map(scrambled, packets(data)))) for at, data in frames(clip(76, mux="-omit_video_pes_length 0"))]
Path("slate.ts").write_bytes(clip(3, "-vf negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
zero, send = time.time(), udp()
encoder = in_background(play, feed, rtp(lambda datagram: 40 < time.time() - zero < 41.5 or send(datagram)))
rig = Chain("rtp://127.0.0.1:5000", ["aired.ts"], source='slate = "slate.ts"')
encoder.join()
time.sleep(2)
aired = set(packets(Path("aired.ts").read_bytes()))
lacking = sum(data[:188] not in aired for at, data in feed if 10 < at < 75)
verdict(rig.alive() and lacking < 195, f"a dropout of 45 pictures cost the site {lacking}")

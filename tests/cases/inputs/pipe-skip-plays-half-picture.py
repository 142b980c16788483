#!/usr/bin/python3 -B
"""A live writer opens a source's pipe with a backlog of 6 s, so the source skips what waits, as the manual says. The muxer states no lengths and
fills each picture's last packet with zeros, which H.264 allows. The writer loses nothing. Right outcome: the picture that the source's own
skip cuts in two is not played. With `control` the muxer pads with an adaptation field."""
import os, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play
from tests.rig.loopback.sandbox import DIR
from tests.rig.ts import frames, packets, payload, pid


def zero_filled(p):
    if pid(p) != 0x100 or p[1] & 0x40 or not p[3] & 0x20 or CONTROL:
        return p
    return (p[:3] + bytes([p[3] & ~0x20]) + payload(p)).ljust(188, b"\0")


feed = frames(b"".join(map(zero_filled, packets(clip(16, "-c:v libx264 -preset ultrafast -g 30 -b:v 2M", audio="-an")))))
os.mkfifo("in.ts")
rig = Chain("./in.ts", outputs=[DIR + "/all.ts"])
time.sleep(2)
with open("in.ts", "wb", buffering=0) as pipe:
    pipe.write(b"".join(data for t, data in feed if t < 6))
    play([one for one in feed if one[0] >= 6], pipe.write, 1 << 16)
time.sleep(2)
video = lambda data: b"".join(p for p in packets(data) if pid(p) == 0x100)
whole = {video(data)[:188]: (n, video(data)) for n, (_, data) in enumerate(feed)}
played = [video(data) for _, data in frames(open("all.ts", "rb").read())]
cut = [(whole[one[:188]][0], len(one), len(whole[one[:188]][1])) for one in played if one != whole[one[:188]][1]]
if VERBOSE:
    rig.show()
verdict(rig.alive() and len(played) > 200 and not cut, f"{len(cut)} of {len(played)} played pictures are not whole (picture, bytes played, bytes written): {cut}")

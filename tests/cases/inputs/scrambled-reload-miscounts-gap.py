#!/usr/bin/python3 -B
"""A scrambled feed, with a PCR on every third picture, comes by RIST. Six times the operator shortens the input's `buffer` from 2 s to 0.3 s by a reload, and sets it back.
Right outcome: as with a clear feed, the pictures that each reload skips are logged as a hole, and no gap names more of them than there were.
With `control` the feed is clear."""
import hashlib, re, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.desk import must, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames, packets, payload, pid


def scrambled(packet):
    body = payload(packet)
    if pid(packet) not in (0x100, 0x101) or not body:
        return packet
    return packet[:3] + bytes([packet[3] | 0x80]) + packet[4 : 188 - len(body)] + hashlib.shake_128(body).digest(len(body))


feed = frames(clip(84, mux="-omit_video_pes_length 0"))
if not CONTROL:
    feed = [(at, b"".join(map(scrambled, packets(data)))) for at, data in feed]
rig = Chain("rist://@127.0.0.1:5000?buffer=300", ["aired.ts"])
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", "rist://127.0.0.1:5000"])
time.sleep(1)
zero = time.time()
encode(feed, 4000)
sums = []
for turn in range(12):
    until(zero + 12 + 6.01 * turn)
    sums.append(rig.gaps() - rig.excused())
    Path("source.toml").write_text(re.sub(r"buffer=\d+", f"buffer={(2000, 300)[turn % 2]}", Path("source.toml").read_text()))
    must("reload", "source.toml")
until(zero + 87)
aired = set(packets(Path("aired.ts").read_bytes()))
got = [number for number, (at, data) in enumerate(feed) if at > 8 and data[:188] in aired]
holes = [after - before - 1 for before, after in zip(got, got[1:]) if after > before + 1]
sums.append(rig.gaps() - rig.excused())
logged = [after - before for before, after in zip(sums, sums[1:])]
verdict(rig.alive() and len(holes) == 12 and rig.holes() >= 12 and all(count <= hole for hole, count in zip(holes, logged)), f"the reloads cost the site {holes} pictures, and it logged {logged}")

#!/usr/bin/env python3
"""A RIST sender has a fixed SSRC, and begins its numbers and stamps at 0. It sends for 11 s, is off for 3 s, and starts again with other pictures.

Right outcome: the second run plays. With `control` its RTP stamps go by the clock."""
import struct, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
runs = [frames(clip(11, mux=STATED)), frames(clip(14, "-vf hue=h=90 -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED))]
rig = Chain("rist://@127.0.0.1:5000?profile=simple")
time.sleep(2)
for feed in runs:
    wire, numbers, zero = udp(), iter(range(65536)), 0 if CONTROL else time.time()
    sent = play(feed, lambda data: wire(struct.pack(">BBHII", 0x80, 33, next(numbers), int((time.time() - zero) * 90000) & 0xFFFFFFFF, 8) + data))
    time.sleep(3)
result = rig.finish(sent, 0)
verdict(rig.alive() and len(result.missing) <= rig.gaps() + 1, f"{len(result.missing)} of the second run's {len(sent)} pictures are missing; {rig.gaps()} logged")

#!/usr/bin/env python3
"""A gateway passes on segments as it gets them, as ffmpeg does with a live HLS input and no `-re`. They are 1 s and 3 s long in turn.
A source that goes only by the last lump takes each long one for a hold-up, and every site skips its start.
Right outcome: a sender of lumps loses no picture, once it has shown its habit. With `control` every lump is 3 s long."""
import time

from tests.rig.case import CONTROL, ranges, verdict
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set

nodes = Set({"a": ["rtp://127.0.0.1:5000"]})
time.sleep(2)
leg = Leg(5000, delay=3)
Encoder(Stream(1, fps=25, size=1000, sound=False), leg)
ends = time.time()
for length in [3] * 8 if CONTROL else [3, 1] * 6:
    ends += length
    while (left := ends - time.time()) > 0:
        leg.delay = left
        time.sleep(0.002)
time.sleep(2)
lost = sorted(set(range(200, 570)) - {picture.number for picture in nodes.shown()})
verdict(not lost, f"the site lacked {len(lost)} of 370 pictures after the first 8 s: {ranges(lost)}")

#!/usr/bin/env python3
"""An edge sends a constant-rate feed as rtp://...?pace=1&fill=1. The encoder is off for 3 hours, as between two matches. A mock moves
every node's monotonic clocks on together, to save the wait. In the second match the RTP stamps must advance as in the first.
With `control` the pause is 1 hour."""
import struct, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.host_faults import mock_passing_time

hours = 1 if CONTROL else 3
prefix, passed = mock_passing_time()

data = clip(10, mux="-muxrate 2M -omit_video_pes_length 0")
feed = [(i * 8 / 2e6, data[i:i + 1316]) for i in range(0, len(data) - 1315, 1316)]
sink = Sink(6100)
rig = Chain(input="rtp://127.0.0.1:5000", outputs=["rtp://127.0.0.1:6100?pace=1&fill=1"], prefixes=dict.fromkeys(("source", "relay", "edge"), prefix))


def match():
    start = time.time()
    play(feed, rtp(udp()))
    stamps = [bytes(sink.data[at + 4:at + 8]) for at, t in zip(sink.offsets, sink.times) if t > start + 4]
    return len(stamps), len(set(stamps))


first = match()
time.sleep(3)
passed[:] = struct.pack("q", hours * 3600)
time.sleep(8)
second = match()
verdict(rig.alive() and second[0] > 900 and second[1] > .9 * second[0],
        f"the first match had {first[0]} datagrams with {first[1]} different stamps, the second {second[0]} with {second[1]}")

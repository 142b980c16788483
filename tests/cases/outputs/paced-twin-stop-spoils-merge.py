#!/usr/bin/env python3
"""Twins send a constant-rate feed as rtp://...?pace=1 to an ST 2022-7 receiver, which takes the first datagram of each number. One twin
is stopped cleanly and started again six times, as in an upgrade. The other misses nothing, so the merged stream must hold every
picture whole. With `control` the outputs are not paced."""
import struct, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

options = "" if CONTROL else "?pace=1"
data = clip(30, "-vf noise=alls=30:allf=t -c:v libx264 -preset ultrafast -g 30 -b:v 3M -maxrate 3M -bufsize 1M",
            mux="-muxrate 4M -omit_video_pes_length 0")
feed = [(i * 8 / 4e6, data[i:i + 1316]) for i in range(0, len(data) - 1315, 1316)]
sinks = Sink(6100), Sink(6200)
rig = Chain(input="rtp://127.0.0.1:5000", outputs=["rtp://127.0.0.1:6100" + options])
rig.add_edge("twin", ["rtp://127.0.0.1:6200" + options])
time.sleep(3)
for turn in range(6):
    later(4 + 4.11 * turn, lambda: (rig.nodes["twin"].terminate(), rig.nodes["twin"].wait(), rig.start("twin")))
play(feed, rtp(udp()))
time.sleep(2)


def datagrams(sink):
    return [(t, struct.unpack(">H", sink.data[a + 2:a + 4])[0], bytes(sink.data[a + 12:b]))
            for t, a, b in zip(sink.times, sink.offsets, sink.offsets[1:] + [None])]


def spoiled(arrivals):
    merged = {}
    for _, number, body in sorted(arrivals):
        merged.setdefault((number - arrivals[0][1]) % 65536, body)
    got = {frame for _, frame in frames(b"".join(merged[number] for number in sorted(merged)))}
    return sum(frame not in got for _, frame in frames(data)[30:-30])


steady, stopped = map(datagrams, sinks)
whole = {number: (t, body) for t, number, body in steady}
first = [round(1000 * (whole[number][0] - t), 1) for t, number, body in stopped if number in whole and body != whole[number][1] and t < whole[number][0]]
alone, both = spoiled(steady), spoiled(steady + stopped)
verdict(rig.alive() and both <= alone, f"the steady twin alone lacks {alone} pictures, the merge of both {both}; short datagrams came first by {first} ms")

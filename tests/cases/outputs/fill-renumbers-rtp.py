#!/usr/bin/env python3
"""Twins send a constant-rate feed as rtp://...?pace=1&fill=1. The encoder is restarted, which takes 2 s. Seconds later, with the feed
well again, one twin is restarted. Its RTP sequence must not step back, and from a second after its return each number must have the
same datagram at both twins, or an ST 2022-7 receiver cannot merge them. With `control` the outputs have pace=1 alone."""
import struct, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later

options = "?pace=1" + ("" if CONTROL else "&fill=1")
data = clip(13, mux="-muxrate 2M -omit_video_pes_length 0")
feed = [(i * 8 / 2e6, data[i:i + 1316]) for i in range(0, len(data) - 1315, 1316)]
sinks = Sink(6100), Sink(6200)
rig = Chain(input="rtp://127.0.0.1:5000", outputs=["rtp://127.0.0.1:6100" + options])
rig.add_edge("twin", ["rtp://127.0.0.1:6200" + options])
time.sleep(3)
play([piece for piece in feed if piece[0] < 5], rtp(udp()))
time.sleep(2)
restarted = time.time() + 5
later(5, lambda: rig.restart("twin"))
play(feed, rtp(udp(), ssrc=9))


def datagrams(sink):
    offsets = list(sink.offsets)
    return [(t, struct.unpack(">H", sink.data[a + 2:a + 4])[0], bytes(sink.data[a:b])) for t, a, b in zip(sink.times, offsets, offsets[1:])]


first, second = map(datagrams, sinks)
step = min((b[1] - a[1] + 32768) % 65536 - 32768 for a, b in zip(second, second[1:]))
known = {number: datagram for _, number, datagram in first}
both = [known[number] == datagram for t, number, datagram in second if t > restarted + 2 and number in known]
verdict(rig.alive() and len(both) > 500 and all(both) and step > 0,
        f"the twin's least step in sequence was {step}; {both.count(False)} of {len(both)} numbers then had other bytes at the two twins")

#!/usr/bin/env python3
"""A player loops a slate of 4 s over RTP, with its own stamps each round. One datagram is lost: the one that begins the third round.

Right outcome: it costs a picture, or what more it costs is logged. With `control` the datagram that begins that round's second picture is lost."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames, packets, pid

slate = frames(clip(4, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
time.sleep(2)
out, first, seen = udp(), slate[CONTROL][1][:1316], []


def lossy(datagram):
    seen.extend([1] * (datagram[12:] == first))
    if datagram[12:] != first or len(seen) != 3:
        out(datagram)


play([(4 * turn + t, data) for turn in range(7) for t, data in slate], rtp(lossy))
time.sleep(2)
played = sum(pid(p) == 0x100 and p[1] >> 6 & 1 for p in packets(bytes(rig.sink.data)))
times, lost = rig.sink.times, 7 * len(slate) - played
verdict(rig.alive() and lost <= rig.gaps() + 2,
        f"{lost} pictures missing, {rig.gaps()} logged; the longest pause is {max(b - a for a, b in zip(times, times[1:])):.1f} s")

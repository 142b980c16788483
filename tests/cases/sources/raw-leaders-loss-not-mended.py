#!/usr/bin/python3 -B
"""Two sources get one encoder's constant-rate stream as raw UDP, at the same moment. They take turns, of 3 s with 1 s between, to lose 3% of
its datagrams, so one always has everything. Right outcome: they repair each other's input, and the recording has every picture.
With `control` the datagrams come as RTP."""
import random
import time
from pathlib import Path

from tests.rig.case import CONTROL, SEED, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import lacking_pictures
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames

data = clip(30, mux="-muxrate 1200k")
feed = [(at * 8 / 1.2e6, data[at:at + 1316]) for at in range(0, len(data), 1316)]
kind = "rtp" if CONTROL else "udp"
rig = Chain(f"{kind}://127.0.0.1:5000", ["recording.ts"])
rig.add_standby(f"{kind}://127.0.0.1:5002")
inputs, times, chance = (udp(5000), udp(5002)), iter(at for at, _ in feed), random.Random(SEED)


def link(datagram):
    turn, into = divmod(next(times) - 4, 4)
    for number, send in enumerate(inputs):
        if turn < 0 or turn % 2 != number or into > 3 or chance.random() > 0.03:
            send(datagram)


time.sleep(5)
play(feed, rtp(link) if CONTROL else link)
time.sleep(3)
got = Path("recording.ts").read_bytes()
given(rig.alive() and len(got) > len(data) / 2, "the feed did not play")
lacking = [number for number in lacking_pictures(frames(data)[:-5], got) if number > 60]
verdict(not lacking, f"one source always had everything; the recording lacks the pictures {lacking}, and {(len(data) - len(got)) // 188} packets "
        f"in all; the edge logged {rig.gaps('damaged')} damaged frames")

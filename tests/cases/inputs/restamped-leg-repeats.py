#!/usr/bin/python3 -B
"""One encoder's pictures come by two RTP legs through two muxers, whose time stamps are 500 s apart. The second leg is 1 s behind, and the first dies.
Right outcome: no picture plays twice. With `control` the second muxer differs only in its tables."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames, packets, payload, pid


def picture(frame):
    pes = b"".join(payload(p) for p in packets(frame) if pid(p) == 0x100)
    return pes[9 + pes[8]:] if len(pes) > 8 else b""


first, second = muxed_twice(12, "-pat_period 0.3" if CONTROL else "-output_ts_offset 500")
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
later(0, lambda: play(first[:200], rtp(udp())))
time.sleep(1)
play(second, rtp(udp(5002), 8))
time.sleep(2)
numbers = {picture(data): n for n, (_, data) in enumerate(first)}
played = [numbers[picture(data)] for _, data in frames(bytes(rig.sink.data)) if picture(data) in numbers]
back = [(a, b) for a, b in zip(played, played[1:]) if b <= a]
verdict(rig.alive() and len(played) > 250 and not back, f"{len(played) - len(set(played))} pictures played twice; steps back: {back}")

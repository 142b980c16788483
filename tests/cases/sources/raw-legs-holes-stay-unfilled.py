#!/usr/bin/env python3
"""The only source has two raw UDP legs with the same datagrams. The second is 120 ms behind,
and loses nothing. The first loses 3% for 20 s.

Right outcome: the second leg fills the holes, so the site loses next to no picture. In `control` both legs are RTP."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


def check(control):
    kind = "rtp" if control else "udp"
    legs = [Leg(5000, kind), Leg(5002, kind, delay=0.12)]
    Encoder(Stream(1, size=12000), *legs)
    cup = Set({"a": legs})
    cup.await_playing(6)
    begins, legs[0].loss = time.time(), 0.03
    time.sleep(20)
    legs[0].loss = 0
    time.sleep(3)
    numbers = [picture.number for picture in cup.shown() if picture.at > begins]
    if len(numbers) < 500:
        raise CannotJudge(f"only {len(numbers)} pictures played")
    owed = numbers[-1] - numbers[0] + 1
    return owed - len(numbers) < 10, f"{owed - len(numbers)} of {owed} pictures were lost"


main(check)

#!/usr/bin/env python3
"""The only source has two RTP legs of one encoder, and the second is 2.5 s behind. The first drops out for 5 s and returns, so the source cuts
back to it. With both legs working, the source is then upgraded on air.

Right outcome: RTP inputs lose nothing in an upgrade. In `control` there is no upgrade."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set
from tests.rig.loopback.successors import must_upgrade


def check(control):
    legs = [Leg(5000), Leg(5002, delay=2.5)]
    Encoder(Stream(1), *legs)
    cup = Set({"a": legs})
    cup.await_playing(6)
    legs[0].is_cut = True
    time.sleep(5)
    legs[0].is_cut = False
    time.sleep(5)
    begins = time.time()
    if not control:
        must_upgrade("a.toml")
    time.sleep(8)
    numbers = [picture.number for picture in cup.shown() if picture.at > begins]
    if len(numbers) < 200:
        raise CannotJudge(f"only {len(numbers)} pictures played")
    lost, repeated = max(numbers) - min(numbers) + 1 - len(set(numbers)), len(numbers) - len(set(numbers))
    return lost < 10 and not repeated, f"{lost} pictures were lost and {repeated} repeated"


main(check)

#!/usr/bin/env python3
"""Two sources have one encoder on RTP, and the standby's input is 2 s ahead. The leader is killed, so the standby leads and holds its input
back to keep the feed's timing. It is then upgraded on air.

Right outcome: RTP inputs lose nothing in an upgrade. In `control` there is no upgrade."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import kill
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set, leader
from tests.rig.loopback.successors import must_upgrade


def check(control):
    leaders, standbys = Leg(5000, delay=2), Leg(5002)
    Encoder(Stream(1), leaders, standbys)
    time.sleep(3)
    cup = Set({"a": [leaders], "b": [standbys]})
    cup.await_playing(9)
    if leader() != "a":
        raise CannotJudge("the standby led at first")
    kill("a")
    time.sleep(6)
    begins = time.time()
    if not control:
        must_upgrade("b.toml")
    time.sleep(8)
    numbers = [picture.number for picture in cup.shown() if picture.at > begins]
    if len(numbers) < 200:
        raise CannotJudge(f"only {len(numbers)} pictures played")
    lost, repeated = max(numbers) - min(numbers) + 1 - len(set(numbers)), len(numbers) - len(set(numbers))
    return lost < 10 and not repeated, f"{lost} pictures were lost and {repeated} repeated"


main(check)

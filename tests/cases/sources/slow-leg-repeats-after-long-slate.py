#!/usr/bin/env python3
"""The only source has two RTP legs of one encoder, and the second is 3 s behind. The operator holds the slate for 13 s, and turns it off.
The match comes back from the first leg, which fails 1.5 s later.

Right outcome: the slow leg goes on from the same place, so no picture plays twice or out of order. In `control` the slate is held for 5 s."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once, log
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


def check(control):
    write_slate()
    legs = [Leg(5000), Leg(5002, delay=3)]
    Encoder(Stream(1), *legs)
    cup = Set({"a": legs}, 'slate = "slate.ts"')
    cup.await_playing(6)
    done_at_once("slate", "a.toml", "on")
    time.sleep(5 if control else 13)
    done_at_once("slate", "a.toml", "off")
    ends = time.time() + 10
    while not log("a", "slate_down") and time.time() < ends:
        time.sleep(0.05)
    time.sleep(1.5)
    legs[0].is_cut = True
    time.sleep(9)
    shown = cup.shown()
    if all(picture.stream != SLATE for picture in shown) or shown[-1].stream != 1 or shown[-1].at < time.time() - 2:
        raise CannotJudge("the slow leg did not go on after a slate")
    numbers = [picture.number for picture in shown if picture.stream == 1]
    back = [before - after for before, after in zip(numbers, numbers[1:]) if after <= before]
    return not back, f"{len(numbers) - len(set(numbers))} pictures played twice; the steps back, in pictures: {back}"


main(check)

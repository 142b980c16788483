#!/usr/bin/env python3
"""An encoder sends the same RTP by three paths, of which one is 3 s behind. A reload moves the source from that one to a fast one, which is
a cut. 6 s later a second reload moves it to the other fast one. Nothing fails.

Right outcome: a dropped leg is read until the new one can go on from it, so the second reload costs no picture.
In `control` there is no second reload."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


def check(control):
    slow, fast, other = Leg(5000, delay=3), Leg(5002), Leg(5004)
    Encoder(Stream(1), slow, fast, other)
    cup = Set({"a": [slow]})
    cup.await_playing()
    cup.reload("a", [fast])
    time.sleep(6)
    begins = time.time()
    if not control:
        cup.reload("a", [other])
    time.sleep(10)
    shown = [picture for picture in cup.shown() if picture.at > begins]
    if len(shown) < 400:
        raise CannotJudge(f"only {len(shown)} pictures played")
    lost = shown[-1].number - shown[0].number + 1 - len(shown)
    dark = max(after.at - before.at for before, after in zip(shown, shown[1:]))
    return lost < 10, f"{lost} pictures were lost, and the site was without pictures for {dark:.1f} s at most"


main(check)

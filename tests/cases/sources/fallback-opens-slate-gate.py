#!/usr/bin/env python3
"""A feed's only source is cut off, and the operator gives `slate on` at a relay. During the cut the encoder drops out for 2 s, so the source
falls back to its slate and leaves it again, unseen. It is back 7 s after the `Done`.

Right outcome: no site plays a picture of the match that was captured after the `Done`. In `control` the encoder does not drop out."""
import time

from tests.rig.case import given, main
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


def check(control):
    write_slate()
    leg = Leg(5000)
    Encoder(Stream(1), leg)
    cup = Set({"a": [leg]}, 'slate = "slate.ts"', relays=("r", "s"))
    cup.await_playing()
    desk.done("on-air", "a.toml")
    cup.split("a")
    time.sleep(1)
    desk.done("slate", "r.toml", "on", "--key", "cup.admitting-key")
    done = time.time()
    leg.is_cut = not control
    time.sleep(2)
    leg.is_cut = False
    time.sleep(5)
    cup.split()
    time.sleep(5)
    shown = cup.shown()
    given(shown[-1].stream == SLATE, "the slate never played")
    aired = sum(picture.stream == 1 and picture.at - picture.delay > done for picture in shown)
    return not aired, f"the site played {aired} pictures of the match under `slate on`"


main(check)

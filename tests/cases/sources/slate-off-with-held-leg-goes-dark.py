#!/usr/bin/env python3
"""A source has two legs of one encoder, and the second is 3 s behind. The first drops out for 5 s and returns, so it is held back while the feed
catches up. A little later, with both legs working, the operator holds the slate for 4 s and turns it off.

Right outcome: the slate stays until the input's keyframe takes its place, and the site is never without pictures.
In `control` the first leg never drops out."""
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
    legs[0].is_cut = not control
    time.sleep(5)
    legs[0].is_cut = False
    time.sleep(6)
    on_at, stalls = time.time(), len(log("oslo", "stall"))
    done_at_once("slate", "a.toml", "on")
    time.sleep(4)
    done_at_once("slate", "a.toml", "off")
    time.sleep(9)
    shown = [picture for picture in cup.shown() if picture.at > on_at]
    if all(picture.stream != SLATE for picture in shown) or shown[-1].stream != 1:
        raise CannotJudge("the slate did not come and go")
    dark = max(after.at - before.at for before, after in zip(shown, shown[1:]))
    causes = [stall["cause"] for stall in log("oslo", "stall")[stalls:]]
    return dark < 0.6, f"the site was without pictures for {dark:.2f} s at most; its stalls: {causes}"


main(check)

#!/usr/bin/env python3
"""A source lists the main encoder first, and a backup with another stream second. Both work throughout. The operator holds the slate for
3 s, and turns it off. The backup's keyframe happens to be the next to arrive.

Right outcome: of different streams the first listed is used, so the slate gives way to the main encoder.
In `control` the main encoder's keyframe is the next to arrive."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, stretches, write_slate
from tests.rig.loopback.small_set import Set

GROUP = 200
NAMES = {1: "main", 2: "backup", SLATE: "slate"}


def check(control):
    write_slate()
    legs = [Leg(5000), Leg(5002)]
    first = Encoder(Stream(1, group=GROUP), legs[0])
    time.sleep(2)
    backup = Encoder(Stream(2, group=GROUP, first_stamp=9_000_000), legs[1])
    cup = Set({"a": legs}, 'slate = "slate.ts"')
    cup.await_playing(8)
    on_at = time.time()
    done_at_once("slate", "a.toml", "on")
    time.sleep(3)
    (backup if control else first).await_keyframe()
    done_at_once("slate", "a.toml", "off")
    time.sleep(8)
    shown = [picture for picture in cup.shown() if picture.at > on_at]
    if shown[0].stream != 1 or all(picture.stream != SLATE for picture in shown):
        raise CannotJudge("the slate did not replace the main encoder")
    turns = ", ".join(f"{len(run)} of the {NAMES[run[0].stream]}" for run in stretches(shown))
    return shown[-1].stream == 1 and all(picture.stream != 2 for picture in shown), f"the site played {turns}"


main(check)

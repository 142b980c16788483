#!/usr/bin/env python3
"""Two sources have one encoder and a slate. The standby is cut off from all other nodes for about 5 s, and meanwhile the operator turns the
slate on. The leader and the site are never disturbed. That is done up to three times.

Right outcome: `slate on` holds through takeovers, so the site plays no picture of the match until it is turned off.
In `control` the command is given before the cut."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader


def check(control):
    write_slate()
    legs = {"a": Leg(5000), "b": Leg(5002)}
    Encoder(Stream(1), *legs.values())
    cup = Set({name: [leg] for name, leg in legs.items()}, 'slate = "slate.ts"', relays=("r", "s"))
    cup.await_playing(8)
    for cuts in range(1, 4):
        file, standby = f"{leader()}.toml", "b" if leader() == "a" else "a"
        if control:
            done_at_once("slate", file, "on")
            time.sleep(1)
        cup.split(standby)
        time.sleep(2)
        if not control:
            done_at_once("slate", file, "on")
        time.sleep(3)
        healed_at = time.time()
        cup.split()
        time.sleep(6)
        shown = [picture for picture in cup.shown() if picture.at > healed_at]
        if not shown or shown[0].stream != SLATE:
            raise CannotJudge("the slate did not go up")
        leaked = sum(picture.stream != SLATE for picture in shown)
        if leaked:
            break
        done_at_once("slate", file, "off")
        time.sleep(8)
    return not leaked, f"after cut {cuts}, the site played {leaked} pictures of the match under `slate on`"


main(check)

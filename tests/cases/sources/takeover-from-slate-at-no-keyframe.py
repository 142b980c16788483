#!/usr/bin/env python3
"""Two sources have one encoder, with a keyframe every 4 s, and a slate. Both inputs are cut, so the slate goes up. After 5 s only the standby's
returns, and it takes the lead.

Right outcome: the match follows the slate at a keyframe, as at any change of encoder. In `control` both inputs return."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader

GROUP = 200


def check(control):
    write_slate()
    legs = {"a": Leg(5000), "b": Leg(5002)}
    Encoder(Stream(1, group=GROUP), *legs.values())
    cup = Set({name: [leg] for name, leg in legs.items()}, 'slate = "slate.ts"')
    cup.await_playing(10)
    # The source that had the match must be the one whose slate plays.
    legs[leader()].is_cut = True
    time.sleep(0.1)
    legs["a"].is_cut = legs["b"].is_cut = True
    time.sleep(5)
    for name, leg in legs.items():
        leg.is_cut = name == leader() and not control
    time.sleep(24)
    shown = cup.shown()
    waits = [-after.number % GROUP for before, after in zip(shown, shown[1:]) if before.stream == SLATE != after.stream]
    if not waits:
        raise CannotJudge("the match did not follow the slate")
    return not any(waits), f"after the slate the site played {waits} pictures before a keyframe, which no decoder can show"


main(check)

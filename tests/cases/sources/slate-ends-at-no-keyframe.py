#!/usr/bin/env python3
"""Each picture of a feed opens with an SEI message of 200 bytes, as with captions and dynamic HDR data, so its first slice lies beyond its first packet.
There is a keyframe every 4 s, and the muxer flags only those. The operator turns the slate on and off three times.

Right outcome: each time the slate comes down at the input's next keyframe. In `control` the message has 40 bytes."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set

GROUP = 200


def check(control):
    write_slate()
    leg = Leg(5000)
    encoder = Encoder(Stream(1, group=GROUP, user_data=40 if control else 200), leg)
    cup = Set({"a": [leg]}, 'slate = "slate.ts"')
    cup.await_playing()
    for _ in range(3):
        done_at_once("slate", "a.toml", "on")
        time.sleep(1)
        encoder.await_keyframe()
        done_at_once("slate", "a.toml", "off")
        time.sleep(5.5)
    shown = cup.shown()
    waits = [-after.number % GROUP for before, after in zip(shown, shown[1:]) if before.stream == SLATE != after.stream]
    if len(waits) != 3:
        raise CannotJudge(f"the slate came down {len(waits)} times")
    return not any(waits), f"after each slate the site played {waits} pictures before a keyframe, which no decoder can show"


main(check)

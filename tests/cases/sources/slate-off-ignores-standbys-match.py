#!/usr/bin/env python3
"""Two sources have one encoder, with a keyframe each second. While the operator holds the slate, the leader's input is cut for good. The standby's
never stops. Then the slate is turned off.

Right outcome: it comes down at about the standby's next keyframe, since the 11 s are only for an input that has just returned.
In `control` the leader's input is not cut."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


def check(control):
    write_slate()
    leaders, standbys = Leg(5000), Leg(5002)
    Encoder(Stream(1), leaders, standbys)
    cup = Set({"a": [leaders], "b": [standbys]}, 'slate = "slate.ts"')
    cup.await_playing(8)
    done_at_once("slate", "a.toml", "on")
    time.sleep(2)
    leaders.is_cut = not control
    time.sleep(12)
    done_at_once("slate", "a.toml", "off")
    off_at = time.time()
    time.sleep(17)
    slate = [picture for picture in cup.shown() if picture.stream == SLATE]
    if not slate:
        raise CannotJudge("the slate did not go up")
    stayed = slate[-1].at - 1.2 - off_at
    return stayed < 5.5, f"the slate stayed for {stayed:.1f} s after `slate off` was done, besides the latency"


main(check)

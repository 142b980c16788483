#!/usr/bin/env python3
"""Two sources have one encoder and a slate, whose only keyframe is its first picture. The encoder's path to the standby is 100 ms shorter than
that to the leader. The operator turns the slate on and off, up to six times.

Right outcome: each time the site plays the slate from its keyframe. In `control` the standby's path is the longer."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done_at_once, kill, start
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader


def check(control):
    write_slate(pictures=250, group=250)
    leaders, standbys = Leg(5000, delay=0.1), Leg(5002, delay=0.4 if control else 0)
    Encoder(Stream(1), leaders, standbys)
    cup = Set({"a": [leaders], "b": [standbys]}, 'slate = "slate.ts"')
    cup.await_playing(8)
    logged = cup.frames_in_gaps()
    for _ in range(6):
        # A slate often passes the lead to the other source, and the standby is then no longer ahead.
        if leader() == "b":
            kill("b")
            time.sleep(2)
            start("b")
            time.sleep(7)
        done_at_once("slate", "a.toml", "on")
        time.sleep(2)
        done_at_once("slate", "a.toml", "off")
        time.sleep(5)
        shown = cup.shown()
        firsts = [after.number for before, after in zip(shown, shown[1:]) if before.stream != SLATE == after.stream]
        if any(firsts):
            break
    if not firsts:
        raise CannotJudge("the slate did not go up")
    return not any(firsts), f"the slate began at its pictures {firsts}, of which only 0 is a keyframe; {cup.frames_in_gaps() - logged} frames were logged as gaps"


main(check)

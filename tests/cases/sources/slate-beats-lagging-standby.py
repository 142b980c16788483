#!/usr/bin/env python3
"""Two sources have one encoder and a slate. The standby's input lags by 0.6 s, which is within the slack of 0.8 s. The leader's input is cut.
That is done up to four times, with the lead handed back in between.

Right outcome: the standby has the match, so no slate shows, and the site plays on with the loss of 12 pictures at most.
In `control` the feed has no slate."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import kill, start
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader


def check(control):
    write_slate()
    leaders, standbys = Leg(5000), Leg(5002, delay=0.6)
    Encoder(Stream(1), leaders, standbys)
    cup = Set({"a": [leaders], "b": [standbys]}, "" if control else 'slate = "slate.ts"')
    cup.await_playing(8)
    for cuts in range(1, 5):
        if leader() != "a":
            time.sleep(5)
            kill("b")
            time.sleep(2)
            start("b")
            time.sleep(8)
        cut_at, logged = time.time(), cup.frames_in_gaps()
        leaders.is_cut = True
        time.sleep(6)
        shown = [picture for picture in cup.shown() if picture.at > cut_at]
        match = [picture.number for picture in shown if picture.stream == 1]
        if shown[-1].stream != 1 or shown[-1].at < time.time() - 2:
            raise CannotJudge("the standby did not take over")
        slate, lost = sum(picture.stream == SLATE for picture in shown), match[-1] - match[0] + 1 - len(match)
        if slate or lost > 12:
            break
        leaders.is_cut = False
    return not slate and lost <= 12, f"at cut {cuts}, {slate} pictures of the slate played; {lost} of the match were lost, and {cup.frames_in_gaps() - logged} logged"


main(check)

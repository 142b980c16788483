#!/usr/bin/env python3
"""Two running sources each have an encoder of their own, with a keyframe each second and stamps two hours apart. The leader's encoder starts, with
its tables first, and the standby's 1 s later. The leader is killed 2 s after that.

Right outcome: the standby leads within about 1 s, and the site has a gap only until its next keyframe. In `control` the kill comes 12 s later."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import kill
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set, leader


def check(control):
    leaders, standbys = Leg(5000), Leg(5002)
    cup = Set({"a": [leaders], "b": [standbys]})
    time.sleep(8)
    Encoder(Stream(1), leaders)
    time.sleep(1)
    Encoder(Stream(2, first_stamp=7200 * 90000), standbys)
    time.sleep(14 if control else 2)
    if leader() != "a":
        raise CannotJudge("the standby led at first")
    kill("a")
    time.sleep(14)
    times = [picture.at for picture in cup.shown()]
    if not times:
        raise CannotJudge("the site did not play")
    times += [cup.sinks["oslo"].times[-1], time.time() - 1]
    dark = max(after - before for before, after in zip(times, times[1:]))
    return dark < 3, f"the site was without pictures for {dark:.1f} s"


main(check)

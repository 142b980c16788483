#!/usr/bin/env python3
"""Two sources have one encoder, and the standby's input lags by 0.7 s, which is within the slack. The leader is killed, and the standby keeps
the feed's timing. The operator then sets the latency to 600 ms, which is ample for these paths.

Right outcome: the command is refused, or the site skips or pauses once and plays on. In `control` the standby's input does not lag."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import kill, run
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set, leader


def check(control):
    leaders, standbys = Leg(5000), Leg(5002, delay=0 if control else 0.7)
    Encoder(Stream(1), leaders, standbys)
    cup = Set({"a": [leaders], "b": [standbys]})
    cup.await_playing(8)
    if leader() != "a":
        raise CannotJudge("the standby led at first")
    kill("a")
    time.sleep(5)
    if cup.shown()[-1].at < time.time() - 1:
        raise CannotJudge("the standby did not take over")
    code, _ = run("latency", "b.toml", "600ms")
    time.sleep(5)
    begins = time.time()
    time.sleep(30)
    played = sum(begins < picture.at <= begins + 30 for picture in cup.shown())
    return played > 1350, f"the command ended with code {code}; from 5 s to 35 s later the site played {played} of 1500 pictures"


main(check)

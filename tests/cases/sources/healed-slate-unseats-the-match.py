#!/usr/bin/env python3
"""Two sources have one encoder and a slate. The standby's input is cut. Then the standby, a relay and rome are parted from the rest for 7 s, so
rome plays the standby's slate. oslo stays with the leader, whose input never stops. The split heals. That is done up to three times.

Right outcome: oslo plays the match throughout, with the loss of 12 pictures at most for each healing, and no slate.
In `control` the feed has no slate."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


def check(control):
    write_slate()
    leaders, standbys = Leg(5000), Leg(5002)
    Encoder(Stream(1), leaders, standbys)
    cup = Set({"a": [leaders], "b": [standbys]}, "" if control else 'slate = "slate.ts"', relays=("r", "s"), sites=("oslo", "rome"))
    cup.await_playing(6)
    standbys.is_cut = True
    time.sleep(3)
    for healing in range(1, 4):
        cup.split("b", "s", "rome")
        time.sleep(7)
        healed_at = time.time()
        cup.split()
        time.sleep(8)
        shown = [picture for picture in cup.shown("oslo") if picture.at > healed_at - 1]
        if not shown or shown[0].stream != 1:
            raise CannotJudge("oslo did not play the match in the split")
        match = [picture.number for picture in shown if picture.stream == 1]
        slate, lost = sum(picture.stream == SLATE for picture in shown), match[-1] - match[0] + 1 - len(match)
        if slate or lost > 12:
            break
    return not slate and lost <= 12, f"at healing {healing}, oslo played {slate} pictures of the slate and lost {lost} of the match"


main(check)

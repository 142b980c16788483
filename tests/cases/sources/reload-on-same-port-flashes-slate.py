#!/usr/bin/env python3
"""A feed has a slate, and an RTP input with a keyframe every 4 s. A reload adds an option to the input's URL, so the port is opened anew within
milliseconds. The encoder never stops.

Right outcome: the slate goes up only after 1 s without pictures, so it does not show. In `control` the feed has no slate."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


def check(control):
    write_slate()
    leg = Leg(5000)
    encoder = Encoder(Stream(1, group=200), leg)
    cup = Set({"a": [leg]}, "" if control else 'slate = "slate.ts"')
    cup.await_playing(8)
    encoder.await_keyframe()
    begins = time.time()
    code, said = cup.reload("a", [leg.url + "?timeout=5000000"])
    time.sleep(8)
    shown = [picture for picture in cup.shown() if picture.at > begins]
    match = [picture.number for picture in shown if picture.stream == 1]
    if code or not match:
        raise CannotJudge(f"the reload said {said}")
    slate, lost = sum(picture.stream == SLATE for picture in shown), match[-1] - match[0] + 1 - len(match)
    return not slate and lost < 25, f"{slate} pictures of the slate played, and {lost} of the match were lost"


main(check)

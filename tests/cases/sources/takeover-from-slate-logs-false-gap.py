#!/usr/bin/env python3
"""Two sources have one encoder and a slate. Both inputs are cut, so the slate goes up. After 12 s only the standby's returns, and it takes
the lead 11 s later. The site plays the slate until the match follows it, with no break. The slate's stamps happen to be about 5 s behind the match's.

Right outcome: the site logs no gap for frames that it played, and the report bills none. In `control` both inputs return."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import report
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader


def check(control):
    write_slate(first_stamp=15 * 90000)
    legs = {"a": Leg(5000), "b": Leg(5002)}
    encoder = Encoder(Stream(1, first_stamp=0), *legs.values())
    cup = Set({name: [leg] for name, leg in legs.items()}, 'slate = "slate.ts"')
    cup.await_playing()
    time.sleep(max(0, 19 - encoder.stream.made / 50))
    # The source that had the match must be the one whose slate plays.
    legs[leader()].is_cut = True
    time.sleep(0.1)
    legs["a"].is_cut = legs["b"].is_cut = True
    time.sleep(12)
    back_at, logged, billed = time.time(), cup.frames_in_gaps(), report("oslo")["oslo"]["frames_missed"]
    for name, leg in legs.items():
        leg.is_cut = name == leader() and not control
    time.sleep(22)
    shown = [picture for picture in cup.shown() if picture.at > back_at]
    if shown[0].stream != SLATE or shown[-1].stream != 1:
        raise CannotJudge("the match did not follow the slate")
    absent = max(round((shown[-1].at - shown[0].at) * 50) + 1 - len(shown), 0)
    logged, billed = cup.frames_in_gaps() - logged, report("oslo")["oslo"]["frames_missed"] - billed
    return max(logged, billed) <= absent + 25, f"the site's output lacks {absent} pictures' time; it logged {logged} frames as gaps, and {billed} are billed as missed"


main(check)

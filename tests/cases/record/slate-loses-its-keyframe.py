#!/usr/bin/env python3
"""Two healthy sources have the same encoder and the same slate. An operator puts the slate up and takes it down, sixteen times.
Often the slate's first pictures, with its keyframe and tables, never play. Decoders get the rest of that group straight after the
match's pictures, and cannot decode it. No gap is logged.

Right outcome: the slate plays from its first keyframe.
`control` has no second source."""

from tests.rig.case import main
from tests.rig.internet.recorded.frames import SLATE
from tests.rig.internet.recorded.slates import slates_up_and_down

ROUNDS = 16


def check(control):
    record, runs = slates_up_and_down({"s1": "na"} if control else {"s1": "na", "s2": "eu"}, ROUNDS)
    headless = {}
    for edge, its in runs.items():
        gaps = [line["t"] for line in record.log(edge) if line["event"] == "gap"]
        firsts = [run[0] for run in its if run[0].index == SLATE]
        headless[edge] = [got.n for got in firsts if got.n and not any(abs(t - got.t) < 0.5 for t in gaps)]
    worst = max(headless.values(), key=len)
    return not worst, f"{len(worst)} of {ROUNDS} slates began without their keyframe and with no gap in the log, at the clip's pictures {worst}"


main(check)

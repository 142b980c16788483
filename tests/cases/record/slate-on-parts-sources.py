#!/usr/bin/env python3
"""Two healthy sources on two continents have the same encoder and the same slate. An operator puts the slate up and takes it down,
sixteen times. The leader cuts to the slate before the standby does, and the standby goes on signing the match's frames under the
same numbers. So sites cut to the slate on different frames, and show different pictures at one moment. Their RTP numbers can
stay apart when the match is back. Sometimes the standby takes the lead: the match then returns inside the slate, which starts again.

Right outcome: every site cuts to the slate once, on the same frame, with the same RTP numbers.
`control` has no second source."""

import collections

from tests.rig.case import main
from tests.rig.internet.recorded.frames import SLATE
from tests.rig.internet.recorded.slates import slates_up_and_down

ROUNDS = 16


def check(control):
    record, runs = slates_up_and_down({"s1": "na"} if control else {"s1": "na", "s2": "as"}, ROUNDS)
    returns = max(sum(run[0].index != SLATE and len(run) < 45 for run in its[1:-1]) for its in runs.values())
    every = [run for its in runs.values() for run in its]
    slates = [(run[0].t + 0.008, run[-1].t - 0.008) for run in every if run[0].index == SLATE]
    match = (got for run in every if run[0].index != SLATE for got in run)
    apart = len({got.n for got in match if any(start < got.t < end for start, end in slates)})
    numbers = collections.defaultdict(set)
    for got in (got for run in every if run[0].index != SLATE for got in run):
        numbers[got.n].add(got.header[2:4])
    renumbered = sum(len(found) > 1 for found in numbers.values())
    takeovers = sum(line["event"] == "standby" and line["t"] > 10 for source in record.sources for line in record.log(source))
    figures = f"in {ROUNDS} slates, {apart} frames of the match played at one site while another showed the slate; "
    figures += f"{renumbered} frames of the match had different RTP numbers at different sites; "
    return not (returns or apart or renumbered), figures + f"the lead changed {takeovers} times, and the match came back inside a slate {returns} times"


main(check)

#!/usr/bin/python3 -B
"""Two sites have bought two matches on one feed. Between the matches their routes grow: at one by 15 ms each way, and at the other, which has a right date,
by 30 ms on the way in. No host restarts, no line is cut, and nothing is lost.

Right outcome: both play the second match, since their oscillators have run on, and never over 16.7 ms from a third.
Control: the routes do not change."""
from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import Tournament

SITES = ("even", "dated")
FIRST_ENDS, SECOND_BEGINS, END = 18, 36, 76


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*SITES, "calm"), "eu"),
                    feeds={"a": 0.2}, lossy=False, right_dates=["dated"]) as rig:
        rig.start(seconds=END, rights=[{"feeds": ["a"], "to": ["calm"]},
                                       {"feeds": ["a"], "to": list(SITES), "until": rig.date(FIRST_ENDS)},
                                       {"feeds": ["a"], "to": list(SITES), "from": rig.date(SECOND_BEGINS)}])
        rig.wait_until(FIRST_ENDS + 8)
        for other in () if control else ("s1", "r1", "r2", "calm"):
            rig.world.change([("delay", other, "even", 15), ("delay", "even", other, 15), ("delay", other, "dated", 30)])
        if not control:
            rig.world.change([("delay", "dated", "even", 15), ("delay", "even", "dated", 45)])
        playout = rig.finish()["a"]
    if any(playout.missed(edge, 12, 17) > 30 for edge in SITES):
        raise CannotJudge("the sites did not play the first match")
    calm = playout.played["calm"]
    off = {edge: sum(abs(at - calm[n]) > 0.0167 for n, at in playout.played[edge].items() if n in calm) for edge in SITES}
    missed = {edge: playout.missed(edge, SECOND_BEGINS + 7, END) for edge in (*SITES, "calm")}
    owed = len(playout.due(SECOND_BEGINS + 7, END))
    return rig.verdict(max(missed.values()) < owed / 20 and max(off.values()) < owed / 20, f"of the second match's {owed} frames the sites missed {missed}; over 16.7 ms off: {off}")


main(check)

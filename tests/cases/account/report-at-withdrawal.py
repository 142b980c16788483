#!/usr/bin/python3 -B
"""On a clean network, `lockstep withdraw` takes the feed from four sites, 2.5 s apart. A fifth keeps it. The operator
asks for the as-run report 25 s after the last withdrawal.

Right outcome: the report counts the frames that each site's decoder got, up to its last, within 3 frames. That holds
from the source's record alone, as well as with the edges' records added.
Control: nothing is withdrawn."""
from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import REPORT_TOLERANCE, Tournament

WITHDRAWALS = {"e0": 20, "e1": 22.5, "e2": 25, "e3": 27.5}
PERIOD = (10, 30)
SECONDS = 53


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges=dict.fromkeys([*WITHDRAWALS, "estays"], "na"),
                    feeds={"a": 1}, lossy=False) as rig:
        rig.start(SECONDS, rights=[{"feeds": ["a"], "to": rig.edges}])
        withdrawals = {} if control else WITHDRAWALS
        for edge, moment in withdrawals.items():
            rig.wait_until(moment)
            rig.command("s1", "withdraw", "cup.admitting-key", rig.node_file("s1"), "a", edge)
        playout = rig.finish()["a"]
        reports = {"the source's record": rig.report(rig.sources, PERIOD),
                   "all records": rig.report(rig.sources + rig.edges, PERIOD)}

    got = [playout.count(edge, *PERIOD) for edge in rig.edges]
    if min(got) < 300:
        raise CannotJudge(f"the decoders got only {got} frames")
    for edge, moment in withdrawals.items():
        if playout.count(edge, moment + 5, SECONDS):
            raise CannotJudge(f"{edge} still played 5 s after its right was withdrawn")

    good, figures = True, [f"decoders at {', '.join(rig.edges)} got {got}"]
    for name, report in reports.items():
        counted = [int(report["a", edge]["frames_played"]) for edge in rig.edges]
        good &= all(abs(said - seen) <= REPORT_TOLERANCE for said, seen in zip(counted, got))
        figures.append(f"by {name} {counted}")
    return rig.verdict(good, "; ".join(figures))


main(check)

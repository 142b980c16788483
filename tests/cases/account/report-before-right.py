#!/usr/bin/python3 -B
"""On a clean network, one site's right begins 20 s into the feed. Two other sites' rights end by date, and a fourth site's
has no dates. The operator asks for the as-run report of a period that holds all three dates.

Right outcome: time without a right is not reported as unrecorded, since the site was not owed the feed. An edge may take
4 s to start, so no site has more than that. The report counts each decoder's frames, within 3. Both hold from the
source's record alone, as well as with the edges' records added.
Control: the first site has its right from the start."""
from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import REPORT_TOLERANCE, Tournament

BEGINS = 20
ENDS = {"eends": 38, "eends2": 33}
PERIOD = (10, 50)
SECONDS = 65
MOST_UNRECORDED_S = 4


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges=dict.fromkeys(["ebegins", *ENDS, "ealways"], "na"),
                    feeds={"a": 1}, lossy=False) as rig:
        late_right = {"feeds": ["a"], "to": ["ebegins"]}
        if not control:
            late_right["from"] = rig.date(BEGINS)
        rights = [late_right, {"feeds": ["a"], "to": ["ealways"]}]
        rights += [{"feeds": ["a"], "to": [edge], "until": rig.date(end)} for edge, end in ENDS.items()]
        rig.start(SECONDS, rights=rights)
        playout = rig.finish()["a"]
        reports = {"the source's record": rig.report(rig.sources, PERIOD),
                   "all records": rig.report(rig.sources + rig.edges, PERIOD)}

    got = [playout.count(edge, *PERIOD) for edge in rig.edges]
    if min(got) < 1000:
        raise CannotJudge(f"the decoders got only {got} frames")
    if not control and playout.count("ebegins", 0, BEGINS - 3):
        raise CannotJudge("ebegins played well before its right began")

    good, figures = True, [f"decoders at {', '.join(rig.edges)} got {got}"]
    for name, report in reports.items():
        counted = [int(report["a", edge]["frames_played"]) for edge in rig.edges]
        unrecorded = [round(report["a", edge]["unrecorded_seconds"], 2) for edge in rig.edges]
        good &= all(abs(said - seen) <= REPORT_TOLERANCE for said, seen in zip(counted, got))
        good &= max(unrecorded) <= MOST_UNRECORDED_S
        figures.append(f"by {name} {counted}, unrecorded {unrecorded} s (at most {MOST_UNRECORDED_S})")
    return rig.verdict(good, "; ".join(figures))


main(check)

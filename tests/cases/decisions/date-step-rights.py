#!/usr/bin/python3 -B
"""A site's right to one feed runs for another hour, and its right to a second begins in two hours. Two sources carry both.
Each source in turn has its date set 3 h ahead for 8 s and put back, while the other's date stays true.

Right outcome: a step of one source's date neither darkens the site on the feed that it has a right to (2 frames are
allowed, for a busy test machine) nor gives it any frame of the other. The as-run report of the whole run counts what
the decoders got, within 3 frames, and calls no more frames missed than they lacked.
Control: no date is stepped."""
from tests.rig.case import main
from tests.rig.internet.tournament import REPORT_TOLERANCE, WARM_UP_S, Tournament

STEPS = {"s1": 15, "s2": 33}
HOUR_S, STEP_LASTS_S = 3600, 8
INPUT_ENDS, SECONDS = 52, 67  # the decoders listen on, and the records have time to reach the sources
MOST_MISSED = 2


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na"}, edges={"site": "na"},
                    feeds={"granted": 1, "later": 1}, lossy=False) as rig:
        rig.start(SECONDS, rtp_in=True, rights=[{"feeds": ["granted"], "to": "*", "until": rig.date(HOUR_S)},
                                                {"feeds": ["later"], "to": "*", "from": rig.date(2 * HOUR_S)}])
        if not control:
            for source, moment in STEPS.items():
                rig.wait_until(moment)
                rig.clocks[source].change(step_ms=3 * HOUR_S * 1000)
                rig.wait_until(moment + STEP_LASTS_S)
                rig.clocks[source].change(step_ms=-3 * HOUR_S * 1000)
        rig.wait_until(INPUT_ENDS)
        for wrapper in rig.wrappers.values():
            wrapper.cut.update(rig.sources)
        playouts = rig.finish()
        report = rig.report(rig.sources)  # with no period, since a wrong date may move what a period chooses

    got = {feed: len(playout.played["site"]) for feed, playout in playouts.items()}
    dark = playouts["granted"].missed("site", WARM_UP_S, INPUT_ENDS)
    lacked = {"granted": sum(at < INPUT_ENDS for at in playouts["granted"].captured) - got["granted"], "later": 0}

    good = dark <= MOST_MISSED and got["later"] == 0
    figures = [f"{dark} frames missed with a right (at most {MOST_MISSED}), {got['later']} played without one"]
    for feed in rig.feeds:
        played, missed = (int(report[feed, "site"][column]) for column in ("frames_played", "frames_missed"))
        good &= abs(played - got[feed]) <= REPORT_TOLERANCE and missed <= lacked[feed] + REPORT_TOLERANCE
        figures.append(f"feed {feed}: the decoder got {got[feed]}, the report says {played} played and {missed} missed")
    return rig.verdict(good, "; ".join(figures))


main(check)

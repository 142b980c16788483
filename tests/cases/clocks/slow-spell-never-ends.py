#!/usr/bin/python3 -B
"""The lines of five edges slow to between 200 and 250 kbps for 8 s, as a mobile or satellite line does in a fade. Then they have
no limit again. The feed is 4 Mbps, and nothing else loses a packet.

Right outcome: every edge plays the whole feed again. It is given 15 s for that, and then owes 99% of 25 s of frames.
Control: the lines are cut altogether for those 8 s."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

SLOW_MBPS = {"e1": 0.2, "e2": 0.22, "e3": 0.23, "e4": 0.24, "e5": 0.25}
FROM, UNTIL, JUDGED_FROM, END = 10, 18, 33, 58


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys(SLOW_MBPS, "eu"), feeds={"a": 4},
                    lossy=False) as rig:
        rig.start(seconds=END)
        rig.wait_until(FROM)
        for edge, mbps in SLOW_MBPS.items():
            rig.split([edge]) if control else rig.throttle(edge, mbps, queue_ms=200)
        rig.wait_until(UNTIL)
        for edge in SLOW_MBPS:
            rig.heal([edge]) if control else rig.throttle(edge, 0)
        playout = rig.finish()["a"]

    owed = len(playout.due(JUDGED_FROM, END))
    missed = {edge: playout.missed(edge, JUDGED_FROM, END) for edge in SLOW_MBPS}
    return rig.verdict(max(missed.values()) <= owed / 100,
                       f"of {owed} frames due {JUDGED_FROM - UNTIL} to {END - UNTIL} s after the lines were whole, the edges missed {missed}")


main(check)

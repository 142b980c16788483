#!/usr/bin/python3 -B
"""The edge tokyo takes three feeds of 1.5 Mbps over a line of 1.5 times their sum. Its speed is not stated, and nothing else uses it.
Paths have the usual loss, and there is no fault. docs/limits.md asks for 1.4 feeds on a line, and docs/redundancy.md says that a
thin line is measured.

Right outcome: tokyo plays 99.9% of each feed.
Control: the same 4.5 Mbps come as one feed."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

TOTAL_MBPS, LINE_MBPS, FROM_S, SECONDS = 4.5, 6.75, 12, 52


def check(control):
    names = "a" if control else "abc"
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "tokyo": "as"},
                    feeds=dict.fromkeys(names, TOTAL_MBPS / len(names)), lossy=True) as rig:
        rig.throttle("tokyo", LINE_MBPS)
        rig.start(seconds=SECONDS)
        rig.wait_until(FROM_S)
        before = rig.world.traffic()[1]["tokyo"]
        rig.wait_until(SECONDS)
        _, addressed, late = rig.world.traffic()
        playouts = rig.finish()
    mbps = (addressed["tokyo"] - before) * 8e-6 / (SECONDS - FROM_S)
    missed = {edge: [playout.missed(edge, FROM_S, SECONDS) for playout in playouts.values()] for edge in rig.edges}
    due = len(playouts["a"].due(FROM_S, SECONDS))
    return rig.verdict(max(missed["tokyo"]) <= due / 1000,
                       f"of {due} frames of each feed, the edges missed {missed}; {mbps:.1f} Mbps were sent to tokyo's line of "
                       f"{LINE_MBPS}; the emulator carried {late:.2%} of packets late")


main(check)

#!/usr/bin/python3 -B
"""The source has two lines, and each sends 4 Mbps. The feed has 4 Mbps and there is one relay, so together
they carry two feeds where 1.6 are needed. No path loses packets, and nothing fails.

Right outcome: a node "adds them up when one is too thin" (docs/networks.md), and the edge plays 99.9% of the frames.
Control: the source has a single line of 7 Mbps, which is less than the two together."""
from dataclasses import replace

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

FEED_MBPS, LINE_MBPS, SINGLE_MBPS, FROM, SECONDS = 4, 4, 7, 12, 40


def check(control):
    rig = Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"ny": "na"}, feeds={"a": FEED_MBPS}, lossy=False,
                     keys={} if control else {"s1": {"lines": ["wan0", "wan1"]}})
    links = rig.world.links
    for node in ("r1", "ny"):
        links[node, "second"] = links["second", node] = replace(links["s1", node])
    rig.world.lines["s1"].append("second")
    with rig:
        rig.world.change([("up", line, line, SINGLE_MBPS if control else LINE_MBPS) for line in ("s1", "second")])
        rig.start(seconds=SECONDS)
        playout = rig.finish()["a"]
    missed, due = playout.missed("ny", FROM, SECONDS), len(playout.due(FROM, SECONDS))
    return rig.verdict(missed <= due / 200, f"ny missed {missed} of {due} frames")


main(check)

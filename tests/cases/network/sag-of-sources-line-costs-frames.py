#!/usr/bin/python3 -B
"""One feed of 3 Mbps goes through three relays to three sites, at 1.2 s. No line has a limit, and none is stated. Four times, the source's
line carries only 2.5 Mbps for 1.5 s. One copy of the feed would fall behind by half a second, which the latency covers.

Right outcome: a source's thin line costs at most 12 frames. The case allows each sag those 12.
Control: each sag lasts 0.3 s."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

SAGS, SAG_MBPS, MOST, END = [12 + 8.13 * number for number in range(4)], 2.5, 12, 44


def check(control):
    lasts = 0.3 if control else 1.5
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu", "r3": "as"}, edges={"e1": "eu", "e2": "as", "e3": "na"},
                    feeds={"match": 3}, lossy=True) as rig:
        rig.start(seconds=END)
        for start in SAGS:
            rig.wait_until(start)
            rig.world.change([("up", "s1", "s1", SAG_MBPS)])
            rig.wait_until(start + lasts)
            rig.world.change([("up", "s1", "s1", 0)])
        playout = rig.finish()["match"]

    missed = {edge: [playout.missed(edge, start, start + 7) for start in SAGS] for edge in rig.edges}
    return rig.verdict(max(map(max, missed.values())) <= MOST, f"frames missed at each of {len(SAGS)} sags of {lasts} s: {missed}")


main(check)

#!/usr/bin/python3 -B
"""One feed of 8 Mbps goes through two relays to two sites, at 1.2 s. No line has a limit, and none is stated. Eight times, the source's
line carries only 2 Mbps for 0.3 s, and is then as wide as before.

Right outcome: a dropout of up to 650 ms costs no frame, and this is less than a dropout. Connected edges play 99.9%, and
a source's thin line costs at most 12 frames. The case allows each dip those 12.
Control: the line carries nothing at all for those 0.3 s."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

DIPS, DIP_S, DIP_MBPS, MOST, END = [12 + 6.13 * number for number in range(8)], 0.3, 2, 12, 61


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "eu", "r2": "na"}, edges={"e1": "eu", "e2": "na"}, feeds={"match": 8},
                    lossy=True) as rig:
        def set_dip(is_on):
            if control:
                rig.world.change(("block", "s1", node, 1 if is_on else -1) for node in rig.relays + rig.edges)
            else:
                rig.world.change([("up", "s1", "s1", DIP_MBPS if is_on else 0)])

        rig.start(seconds=END)
        for start in DIPS:
            rig.wait_until(start)
            set_dip(True)
            rig.wait_until(start + DIP_S)
            set_dip(False)
        playout = rig.finish()["match"]

    missed = {edge: [playout.missed(edge, start, start + 5) for start in DIPS] for edge in rig.edges}
    return rig.verdict(max(map(max, missed.values())) <= MOST, f"frames missed at each of {len(DIPS)} dips of {DIP_S} s: {missed}")


main(check)

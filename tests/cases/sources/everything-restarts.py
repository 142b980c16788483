#!/usr/bin/python3 -B
"""Three times, all three relays and all twelve edges are killed, and start again 2 s later with their disks. The source runs on.

Right outcome: every edge plays within 2 s of being started.
Control: only the edges restart."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS = [12, 26, 40]


def check(control):
    edges = {f"{region}{i}": region for region in ("na", "eu", "as") for i in range(4)}
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu", "r3": "as"}, edges=edges, feeds={"a": 1}, lossy=True) as rig:
        rig.start(seconds=54)
        started = []
        for at in ROUNDS:
            rig.wait_until(at)
            started.append(rig.reboot(rig.edges if control else rig.relays + rig.edges, 2))
        playout = rig.finish()["a"]

    took = [sorted(round(playout.first_after(edge, at) - at, 2) for edge in edges) for at in started]
    slow = sum(one > 2 for times in took for one in times)
    return rig.verdict(slow == 0, f"{slow} of {len(edges) * len(ROUNDS)} restarts took over 2 s; the slowest in each round {[times[-1] for times in took]}")


main(check)

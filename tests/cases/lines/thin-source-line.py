#!/usr/bin/python3 -B
"""Two sources have the same encoder's 8 Mbps feed. Four times, the line of the source that sends the most bytes
shrinks to 6 Mbps for 10 s. The other source's line stays clear.

Right outcome: no edge misses more than 2 frames a round, since the other source is healthy.
Control: no line shrinks."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS = [10, 26, 42, 58]
ROUND_S, THIN_S, THIN_MBPS = 16, 10, 6
MOST_MISSED = 2


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 8}, lossy=True) as rig:
        rig.start(seconds=75)
        victims = []
        for start in ROUNDS:
            victim = rig.busiest_source(until=start)
            victims.append(victim)
            if not control:
                rig.throttle(victim, THIN_MBPS)
            rig.wait_until(start + THIN_S)
            rig.throttle(victim, 0)
        playout = rig.finish()["a"]

    missed = {edge: [playout.missed(edge, start, start + ROUND_S) for start in ROUNDS] for edge in rig.edges}
    worst = max(max(counts) for counts in missed.values())
    return rig.verdict(worst <= MOST_MISSED, f"frames missed in each round {missed} (at most {MOST_MISSED}); victims {victims}")


main(check)

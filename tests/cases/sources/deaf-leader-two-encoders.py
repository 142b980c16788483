#!/usr/bin/python3 -B
"""Each of two sources has an encoder of its own, with a keyframe every second, and no path loses packets. For 15 s
nothing reaches the leading source, as after a wrong firewall rule or a fault in one direction of its line. What it sends
still arrives. The standby, both relays and both edges hear each other well.

Right outcome: the standby takes over at its next keyframe, so no edge is dark for over 2 s in all.
Control: the leader is cut off in both directions."""
import itertools, time

from tests.rig.case import main
from tests.rig.internet.encoder import Feed, steady
from tests.rig.internet.tournament import Tournament

CUT_AT, CUT_S, SECONDS, MOST_S = 12, 15, 33, 2


def shape(frame):
    return steady(3, frame)


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 3}, lossy=False) as rig:
        other = Feed(shape, SECONDS, 60, first_pcr=90_000_000)

        rig.start_shaped(SECONDS, shape, to=["s1"])
        second = other.start(rig.world, ["s2"], time.time() + 0.7)
        leader = rig.busiest_source(CUT_AT)
        ends = [(node, leader) for node in rig.nodes if node != leader]
        ends += [(b, a) for a, b in ends] * control
        rig.world.change([("block", a, b, 1) for a, b in ends])
        rig.wait_until(CUT_AT + CUT_S)
        rig.world.change([("block", a, b, -1) for a, b in ends])
        second.join()
        dark = {}
        for edge, seen in rig.seen.items():
            times = [CUT_AT, *(at - rig.zero for at, _ in seen[:] if CUT_AT < at - rig.zero < SECONDS), SECONDS]
            dark[edge] = round(sum(b - a for a, b in itertools.pairwise(times) if b - a > 0.1), 1)
    return rig.verdict(max(dark.values()) <= MOST_S, f"seconds dark while {leader} heard nothing for {CUT_S} s: {dark} (at most {MOST_S})")


main(check)

#!/usr/bin/python3 -B
"""Two sources have the same encoder, and no path loses packets. For 20 s nothing reaches the leading
source, as after a wrong firewall rule or a fault in one direction of its line. What it sends still arrives. The standby,
both relays and both edges hear each other well.

Right outcome: the standby takes over, and the source's fault costs each edge at most 12 frames.
Control: the leader is cut off in both directions."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

CUT_AT, CUT_S, MOST = 12, 20, 12


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 4}, lossy=False) as rig:
        rig.start(seconds=CUT_AT + CUT_S + 8)
        leader = rig.busiest_source(CUT_AT)
        ends = [(node, leader) for node in rig.nodes if node != leader]
        ends += [(b, a) for a, b in ends] * control
        rig.world.change([("block", a, b, 1) for a, b in ends])
        rig.wait_until(CUT_AT + CUT_S)
        rig.world.change([("block", a, b, -1) for a, b in ends])
        playout = rig.finish()["a"]

    missed = {edge: playout.missed(edge, CUT_AT, CUT_AT + CUT_S + 6) for edge in rig.edges}
    return rig.verdict(max(missed.values()) <= MOST, f"frames missed while {leader} heard nothing for {CUT_S} s: {missed} (at most {MOST})")


main(check)

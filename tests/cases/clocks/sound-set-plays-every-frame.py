#!/usr/bin/python3 -B
"""Two edges with wrong clocks play a feed on long paths that lose nothing. Nothing fails.

Right outcome: once they have had 8 s to lock, neither misses a frame. It is the scripts' half of the pair in cmake/Schedule.cmake.
Control: the same."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

FROM, END = 8, 14


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "eu"}, edges={"oslo": "eu", "rome": "eu"}, feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=END + 1)
        playout = rig.finish()["a"]
    due, missed = len(playout.due(FROM, END)), sum(playout.missed(edge, FROM, END) for edge in ("oslo", "rome"))
    return rig.verdict(due > 100 and not missed, f"the edges missed {missed} frames, of {due} each")


main(check)

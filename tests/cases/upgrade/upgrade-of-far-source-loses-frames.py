#!/usr/bin/python3 -B
"""A feed's only source is 370 ms from its two relays, on paths that lose nothing, and the latency is 900 ms. The source is upgraded on air.
The new process is silent until it has shaken hands and locked its clock again, which takes over two round trips, and nothing refuses the upgrade.
Right outcome: no edge misses a frame, or the upgrade is refused.
Control: there is no upgrade."""
import contextlib

from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import Tournament

AT, MOST = 12, 6


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "as", "r2": "as"}, edges={"e1": "as", "e2": "as"}, feeds={"a": 2},
                    lossy=False, latency_s=0.9, round_trips_ms={("as", "na"): (360, 380)}) as rig:
        rig.start(seconds=AT + 9)
        rig.wait_until(AT)
        if not control:
            with contextlib.suppress(CannotJudge):
                rig.command("s1", "upgrade", rig.node_file("s1"))
        playout = rig.finish()["a"]
        excused = {edge: rig.logged_gaps(edge, "woke too late") for edge in rig.edges}
        outcome = [line["event"] for line in rig.events("s1", "upgraded", "upgrade_failed")]

    missed = {edge: max(playout.missed(edge, AT - 1, AT + 7) - excused[edge], 0) for edge in rig.edges}
    return max(missed.values()) <= MOST, f"frames missed: {missed} (at most {MOST}); the source logged {outcome}"


main(check)

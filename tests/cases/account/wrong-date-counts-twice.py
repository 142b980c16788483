#!/usr/bin/python3 -B
"""One source feeds one edge, with no relay. The source's date is set 400 days ahead, and the source is restarted at 10 s and at 22 s.

Right outcome: one wrong date cannot end a key, so the edge plays within 8 s of each restart.
Control: the date stays right."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

RESTARTS = (10, 22)


def check(control):
    with Tournament(sources={"s1": "na"}, relays={}, edges={"e1": "na"}, feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=62)
        clock = rig.clocks["s1"]
        for moment in RESTARTS:
            rig.wait_until(moment)
            rig.world.kill("s1")
            if moment == RESTARTS[0] and not control:
                clock.change(step_ms=400 * 86400e3)
            rig.start_process("s1")
        playout = rig.finish()["a"]
        refusals = (rig.dir / "e1.log").read_text().count("has expired")
    back = [round(playout.first_after("e1", moment + 1.5) - moment, 1) for moment in RESTARTS]
    return rig.verdict(max(back) < 8, f"the edge played again {back} s after the restarts, and logged {refusals} times that a key has expired")


main(check)

#!/usr/bin/python3 -B
"""Two sites lose their line at 14 s and come back on a spare one, whose way in is 30 ms longer, with no queue and no loss.
One edge kept running, and is back at 42 s. The other has rebooted, and is back at 17 s with a right date.

Right outcome: the oscillator of the one and the date of the other show the time, so both play from 47 s on, in step with a third edge.
Control: they come back on lines as long as before."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

SITES, END = ("cut", "rebooted"), 95


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*SITES, "calm"), "eu"),
                    feeds={"a": 0.2}, lossy=False, right_dates=["rebooted"]) as rig:
        rig.start(seconds=END)
        rig.wait_until(14)
        rig.split(["cut"])
        rig.world.kill("rebooted")
        if not control:
            rig.world.change([("delay", other, edge, 30) for edge in SITES for other in rig.nodes if other != edge])
        rig.wait_until(17)
        rig.boot("rebooted")
        rig.wait_until(42)
        rig.heal(["cut"])
        playout = rig.finish()["a"]
    calm, owed = playout.played["calm"], len(playout.due(47, END))
    off = {edge: sum(abs(at - calm[n]) > 0.0167 for n, at in playout.played[edge].items() if n in calm) for edge in SITES}
    missed = {edge: playout.missed(edge, 47, END) for edge in SITES}
    return rig.verdict(max(*missed.values(), *off.values()) < owed / 20, f"of {owed} frames the sites missed {missed}; over 16.7 ms off: {off}")


main(check)

#!/usr/bin/python3 -B
"""A site reboots onto a spare line that is 15 ms longer each way, with no queue and no loss. Its date is wrong, so nothing shows that the route is even.

Right outcome: it plays again, in step with another site. Control: the line is as long as before."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

END = 45


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"e1": "eu", "e2": "eu"}, feeds={"a": 0.2}, lossy=False) as rig:
        rig.start(seconds=END)
        rig.wait_until(14)
        rig.world.kill("e1")
        if not control:
            rig.world.change([("delay", *ends, 15) for other in rig.nodes if other != "e1" for ends in (("e1", other), (other, "e1"))])
        rig.wait_until(16)
        rig.boot("e1")
        playout = rig.finish()["a"]
    wait, skew = playout.first_after("e1", 16) - 16, playout.timing(16, END)[2]
    return rig.verdict(wait < 25 and skew < 16.7, f"the edge was back {wait:.1f} s after its boot, with a skew of {skew} ms")


main(check)

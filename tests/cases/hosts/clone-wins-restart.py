#!/usr/bin/python3 -B
"""A copy of the source's folder is started by mistake on a host that has no encoder. It is refused, and nothing is lost.
Later the real source restarts twice, with its disk. WHO=eeu does the same to an edge.

Right outcome: every edge plays again within 2 s of the restart (plus the latency, for a source), and goes on playing.
Control: the copy is stopped before the restarts."""
import os

from tests.rig.case import main
from tests.rig.internet.tournament import LATENCY_S, Tournament

WHO, SECONDS = os.environ.get("WHO", "s1"), 60


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"}, bystanders={"copy": "eu"},
                    feeds={"a": 2}, lossy=True) as rig:
        rig.start(seconds=SECONDS)
        rig.wait_until(10)
        rig.clone(WHO, "copy")
        rig.wait_until(20)
        if control:
            rig.world.kill("copy")
        rig.reboot([WHO], 1)
        rig.wait_until(30)  # it is a race, which one restart now and then wins
        back = rig.reboot([WHO], 1) + 2 + LATENCY_S * (WHO == "s1")
        playout = rig.finish()["a"]

    missed = {edge: playout.missed(edge, back, SECONDS) for edge in rig.edges}
    return rig.verdict(max(missed.values()) <= 3, f"missed of the {len(playout.due(back, SECONDS))} frames owed after the restart: {missed}")


main(check)

#!/usr/bin/python3 -B
"""Both relays are killed, and the sources serve the edges themselves. A few seconds later the far edge tokyo
is killed and started again with its disk. That is done three times, and the relays return in between. No path loses packets.

Right outcome: tokyo plays within 2 s of each start, since both sources answer all the time.
Control: the relays are left alone."""
import time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS, ROUND_S, BACK_WITHIN_S = 3, 10, 2


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "tokyo": "as"},
                    feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=8 + ROUNDS * ROUND_S)
        starts = []
        for count in range(ROUNDS):
            rig.wait_until(8 + count * ROUND_S)
            relays = [] if control else rig.relays
            for relay in relays:
                rig.world.kill(relay)
            time.sleep(count)
            starts.append(rig.reboot(["tokyo"], 0.5))
            time.sleep(4)
            for relay in relays:
                rig.boot(relay)
        playout = rig.finish()["a"]
    waits = [playout.first_after("tokyo", start) - start for start in starts]
    return rig.verdict(max(waits) <= BACK_WITHIN_S, "tokyo played " + ", ".join(f"{wait:.2f}" for wait in waits) + " s after its starts")


main(check)

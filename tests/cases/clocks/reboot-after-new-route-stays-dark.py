#!/usr/bin/python3 -B
"""An edge's route grows by 20 ms each way. A second later an upload fills its line, and two seconds after that the host reboots, with a right date.
The upload ends at 24 s, and from then on the line is idle. No path loses packets.

Right outcome: the edge waits until the queue ends, and then at most about 20 s (docs/clocks.md). Control: there is no upload."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

LONGER_MS, QUEUE_ENDS, END = 20, 24, 52


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"e1": "eu", "e2": "eu"}, feeds={"a": 1}, lossy=False,
                    bystanders={"far": "eu"}, right_dates=["e1"]) as rig:
        rig.start(seconds=END)
        rig.throttle("e1", 10, 80)
        rig.wait_until(13)
        rig.world.change([("delay", *ends, LONGER_MS) for other in rig.nodes if other != "e1" for ends in (("e1", other), (other, "e1"))])
        rig.wait_until(14)
        if not control:
            rig.upload("e1", "far", QUEUE_ENDS)
        rig.wait_until(16)
        booted = rig.reboot(["e1"], 1)
        playout = rig.finish()["a"]
    back, skew = playout.first_after("e1", booted), playout.timing(booted, END)[2]
    return rig.verdict(back < QUEUE_ENDS + 23 and skew < 16.7, f"the edge was back {back - booted:.1f} s after its boot, with a skew of {skew} ms")


main(check)

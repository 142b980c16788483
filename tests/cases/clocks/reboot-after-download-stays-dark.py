#!/usr/bin/python3 -B
"""An edge's line has queues of 200 ms. An upload runs from 11 to 40 s, and a download from 11 to 16 s. As the download ends, the
host reboots with a right date, so its way in is clear again. No route changes, and no path loses packets.

Right outcome: the edge locks by its clear direction, and plays within 5 s. Control: there is no download."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

END = 44


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"e1": "eu", "e2": "eu"}, feeds={"a": 1}, lossy=False,
                    bystanders={"far": "eu"}, right_dates=["e1"]) as rig:
        rig.start(seconds=END)
        rig.throttle("e1", 10, 200)
        rig.wait_until(11)
        rig.upload("e1", "far", 40)
        if not control:
            rig.world.download("e1", "far", 5)
        rig.wait_until(16)
        booted = rig.reboot(["e1"], 1)
        playout = rig.finish()["a"]
    wait, skew = playout.first_after("e1", booted) - booted, playout.timing(booted, END)[2]
    return rig.verdict(wait < 5 and skew < 16.7, f"the edge was back {wait:.1f} s after its boot, with a skew of {skew} ms")


main(check)

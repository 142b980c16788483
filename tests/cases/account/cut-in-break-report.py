#!/usr/bin/python3 -B
"""The input stops for 12 s, as at half time. During that break a site's line fails. It is still down
for 18 s after the feed is back, and the site's host is restarted before the line returns. As the manual says for that
case, the report is made from the source's record and the edge's.

Right outcome: the frames that were on air while the site was cut off are missed or unrecorded.
Control: there is no break in the input."""
import time

from tests.rig.case import main
from tests.rig.internet.probe import FPS
from tests.rig.internet.tournament import Tournament

PERIOD = (23, 37)


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"oslo": "na", "rome": "na"}, feeds={"a": 2}, lossy=False) as rig:
        rig.start(seconds=48, rtp_in=True)
        rig.wait_until(9)
        if not control:
            rig.wrappers["a"].cut.add("s1")
        rig.wait_until(14)
        rig.split(["rome"])
        rig.wait_until(21)
        rig.wrappers["a"].cut.clear()
        rig.wait_until(39)
        rig.reboot(["rome"], 0.5)
        rig.heal(["rome"])
        playout = rig.finish()["a"]
        rig.command("s1", "off-air", rig.node_file("s1"))
        time.sleep(20)
        row = rig.report(["s1", "rome"], PERIOD)["a", "rome"]

    aired = playout.count("oslo", *PERIOD)
    left_out = aired - row["frames_played"] - row["frames_missed"] - row["unrecorded_seconds"] * FPS
    return rig.verdict(aired > 0 and left_out <= FPS, f"the other site played {aired} frames, and this one {playout.count('rome', *PERIOD)}; "
                                                      f"its report says {row}, and leaves out {left_out:.0f}")


main(check)

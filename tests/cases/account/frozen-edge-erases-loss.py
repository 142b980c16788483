#!/usr/bin/python3 -B
"""One site is cut off from 8 s to 39 s. The input stops from 10 s to 23 s. Another site's host is paused
in that break, until 39 s. The report is made from the source's record and the edges'.

Right outcome: the frames that were on air after the break are missed or unrecorded at the site that was cut off,
whatever another site's record says.
Control: the other host is not paused."""
import signal, time

from tests.rig.case import main
from tests.rig.internet.probe import FPS
from tests.rig.internet.tournament import Tournament

PERIOD = (25, 36)


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"oslo": "na", "rome": "na", "bern": "na"}, feeds={"a": 2}, lossy=False) as rig:
        rig.start(seconds=48, rtp_in=True)
        rig.wait_until(8)
        rig.split(["rome"])
        rig.wait_until(10)
        rig.wrappers["a"].cut.add("s1")
        rig.wait_until(15)
        if not control:
            rig.world.signal("oslo", signal.SIGSTOP)
        rig.wait_until(23)
        rig.wrappers["a"].cut.clear()
        rig.wait_until(39)
        rig.world.signal("oslo", signal.SIGCONT)
        rig.heal(["rome"])
        playout = rig.finish()["a"]
        rig.command("s1", "off-air", rig.node_file("s1"))
        time.sleep(20)
        alone, row = (rig.report(nodes, PERIOD)["a", "rome"] for nodes in (["s1"], ["s1", *rig.edges]))

    aired = playout.count("bern", *PERIOD)
    left_out = aired - row["frames_played"] - row["frames_missed"] - row["unrecorded_seconds"] * FPS
    return rig.verdict(aired > 0 and left_out <= FPS, f"a sound site played {aired} frames, and the cut one {playout.count('rome', *PERIOD)}; its report says "
                                                      f"{row}, and leaves out {left_out:.0f}; from the source's record alone it says {alone}")


main(check)

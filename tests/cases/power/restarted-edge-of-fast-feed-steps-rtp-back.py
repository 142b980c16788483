#!/usr/bin/python3 -B
"""An edge plays a feed of 30 Mbps. It is killed, and is back 14 s later with its state folder. No path loses packets.

Right outcome: the RTP sequence at its decoder never steps back.
Control: the edge is cut off for as long, and keeps running."""
import itertools

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    with Cluster({"s1": "na"}, {"r1": "na"}, {"ny": "na"}, {"a": 30}) as rig:
        rig.go()
        rig.wait_until(10)
        rig.cut(["ny"], 14) if control else rig.restart("ny", 14)
        rig.wait_until(30)
        seen = [(got.t, int.from_bytes(got.header[2:4], "big")) for got in rig.record().seen["ny", "rtp", "a"]]
    if not seen or seen[0][0] > 9 or seen[-1][0] < 29:
        raise CannotJudge("ny did not play before and after")
    back = [f"{a} to {b} after {u - t:.1f} s" for (t, a), (u, b) in itertools.pairwise(seen) if (b - a) % 65536 >= 32768]
    return rig.verdict(not back, f"steps back of the RTP sequence: {back}")


main(check)

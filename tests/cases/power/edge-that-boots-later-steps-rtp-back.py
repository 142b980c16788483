#!/usr/bin/python3 -B
"""A feed of 8 Mbps plays, and all nodes lose power. Every disk is sound. All but one edge are back at once,
and that one 18 s later. Its decoder runs throughout. No path loses packets.

Right outcome: the RTP sequence at the decoder never steps back.
Control: that edge is back with the others."""
import itertools

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    with Cluster({"s1": "na"}, {"r1": "na"}, {"ny": "na", "dc": "na"}, {"a": 8}) as rig:
        rig.go()
        rig.wait_until(14)
        rig.kill("ny")
        rig.reboot(["s1", "r1", "dc"], 0.5)
        rig.wait_until(14.5 if control else 32.5)
        rig.up("ny", reboot=True)
        rig.wait_until(38)
        seen = [(got.t, int.from_bytes(got.header[2:4], "big")) for got in rig.record().seen["ny", "rtp", "a"]]
    if not seen or seen[0][0] > 13 or seen[-1][0] < 37:
        raise CannotJudge("ny did not play before and after")
    back = [f"{a} to {b} after {u - t:.1f} s" for (t, a), (u, b) in itertools.pairwise(seen) if (b - a) % 65536 >= 32768]
    return rig.verdict(not back, f"steps back of the RTP sequence: {back}")


main(check)

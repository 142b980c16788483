#!/usr/bin/python3 -B
"""A site's two hosts send a channel of 4 Mbps by RTP. All nodes lose power, three times, and come back with sound disks.
The second host is a little slower to boot. No path loses packets.

Right outcome: the hosts never give one RTP number to two frames, nor two numbers to one.
Control: the same is asked of the feed's own output."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster

TWINS = "oslo-1", "oslo-2"


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu"}, dict.fromkeys(TWINS, "eu"), {"a": 4}) as rig:
        for twin in TWINS:
            rig.add_channel(twin, "a")
        rig.go()
        for moment in (10, 22, 34):
            rig.wait_until(moment)
            rig.kill("oslo-2")
            rig.reboot(["s1", "r1", "oslo-1"], 0.5)
            time.sleep(0.2)
            rig.up("oslo-2", reboot=True)
        rig.wait_until(44)
        seen = rig.record().seen
    one, two = ({got.n: got for got in seen[twin, "rtp", "a" if control else "channel"]} for twin in TWINS)
    both = sorted(one.keys() & two.keys())
    if not both or one[both[-1]].t < 43:
        raise CannotJudge("the twins did not play again")
    differ = [f"{one[n].t:.2f}" for n in both if one[n].header[2:4] != two[n].header[2:4]]
    return rig.verdict(not differ, f"{len(differ)} of {len(both)} frames have other RTP numbers at each twin, at {differ[::6]}")


main(check)

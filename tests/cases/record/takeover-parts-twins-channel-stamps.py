#!/usr/bin/env python3
"""A site's two hosts give one feed to an RTP output of its own and to the channel's. Two sources have the same encoder. The leader's
uplink drops out for 200 ms, twenty times, and the standby covers for it. The feed's own RTP datagrams stay alike at the two hosts.
The channel's do not: for some frames the hosts send different RTP stamps.

Right outcome: twins send the same RTP datagrams, also through a takeover with the same encoder.
`control` leaves out the dropouts."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    relays = {"r1": "na", "r2": "eu", "r3": "eu"}
    with Cluster({"s1": "na", "s2": "eu"}, relays, {"oslo-1": "eu", "oslo-2": "eu"}, {"pitch": 2}, lossy=True) as c:
        for edge in c.edges:
            c.add_channel(edge, "pitch")
        c.go()
        for moment in range(12, 52, 2):
            c.wait_until(moment)
            if not control:
                c.cut([c.leader("pitch")], 0.2, "out")
        c.wait_until(54)
        record = c.record()
    differ = {}
    for output in ("pitch", CHANNEL):
        one, other = ({got.n: got.header for got in record.seen[edge, "rtp", output] if got.t > 10} for edge in c.edges)
        if len(one.keys() & other.keys()) < 2400:
            raise CannotJudge("the hosts played too few frames")
        differ[output] = sum(one[n] != other[n] for n in one.keys() & other.keys())
    return not differ[CHANNEL], f"the twins' RTP headers differed in {differ[CHANNEL]} frames of the channel, and in {differ['pitch']} of the feed's own output"


main(check)

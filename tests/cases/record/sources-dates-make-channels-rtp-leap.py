#!/usr/bin/env python3
"""Two feeds come from two stadiums, whose sources' dates are 60 ms apart. A site with two hosts is switched to and fro. Nothing fails, and
both hosts have every frame. At each cut to the feed whose date is ahead, RTP numbers leap right at the keyframe.

Right outcome: RTP sequence numbers run on through a cut. Only the stamps may show the dates' difference.
`control` gives both sources the same date."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.record import rtp_steps
from tests.rig.internet.recorded.recorder import CHANNEL

CUTS = range(16, 40, 4)


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "eu"}, {"oslo-1": "eu", "oslo-2": "eu"}, {"lyon": 1, "nice": 1}) as c:
        c.plan["feeds"]["lyon"]["sources"], c.plan["feeds"]["nice"]["sources"] = ["s1"], ["s2"]
        for edge in c.edges:
            c.add_channel(edge, "lyon")
        c.go()
        c.clocks["s2"].change(step_ms=0 if control else 60)
        for i, at in enumerate(CUTS):
            c.wait_until(at - 7)
            c.must("s1", "switch", KEY, "@s1", ("nice", "lyon")[i % 2], "oslo", "--at", c.when(at))
        c.wait_until(CUTS[-1] + 4)
        record = c.record()
    cuts = sum(e["event"] == "switch" and "cut to" in e["message"] and e["t"] > CUTS[0] for e in record.log("oslo-1"))
    if cuts != len(CUTS):
        raise CannotJudge(f"the host made {cuts} cuts")
    leaps = rtp_steps([got for got in record.seen["oslo-1", "rtp", CHANNEL] if got.t > 10])
    return not leaps, f"in {cuts} cuts, RTP numbers leapt by {leaps}"


main(check)

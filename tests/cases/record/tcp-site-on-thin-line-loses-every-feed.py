#!/usr/bin/env python3
"""Two sites pass only TCP. Their lines have room for the first feed twice over and more, but not for the second feed too.

The tunnel queues seconds of the second feed ahead of the first, so the first feed's frames come too late, and the
second is tried again and again. Both sites stay dark, or nearly so, for as long as they have both rights.

Right: the feeds that fit 1.4 times stay whole, in the plan's order, and the rest give way. A site on
TCP keeps every promise but 99.9%, so this asks only for 90% of the first feed, after 15 s in which to settle.
The control has the same lines, at sites that pass UDP.
"""

from record_kit import pass_only_tcp

from tests.rig import case
from tests.rig.internet.recorded.cluster import Cluster

LINES_MBPS = {"shop": 1.1, "pub": 1.5}
BEGINS, ENDS = 15, 35


def check(control: bool) -> tuple[bool, str]:
    edges = dict.fromkeys(["oslo", *LINES_MBPS], "eu")
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, edges, {"main": 0.5, "second": 1.5}) as c:
        for site in edges if not control else ():
            pass_only_tcp(c, site)
        for site, mbps in LINES_MBPS.items():
            c.throttle(site, mbps)
        c.go()
        c.wait_until(ENDS + 2)
        record = c.record()
    owed = 60 * (ENDS - BEGINS)
    got = {edge: record.carried(edge, "main", BEGINS, ENDS)["main"] for edge in edges}
    case.given(got["oslo"] > 0.9 * owed, f"the site with a wide line played only {got['oslo']} of {owed} frames")
    return min(got.values()) > 0.9 * owed, f"of the first feed's {owed} frames, decoders got {got}"


case.main(check)

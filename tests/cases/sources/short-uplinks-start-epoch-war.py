#!/usr/bin/env python3
"""Two sources carry four feeds of 1 Mbps, each from one encoder. Each states an uplink of 4 Mbps, which is too little for all four, and
ample for the first. Nothing fails. The sources take each feed's lead from each other again and again.

Right outcome: a server spends its uplink in the feeds' order, so the first feed stays whole.
`control` has no second source."""

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import Cluster

FROM, TO = 12, 36


def check(control):
    sources = {"s1": "na"} if control else {"s1": "na", "s2": "eu"}
    with Cluster(sources, {"r1": "na", "r2": "eu", "r3": "as"}, {"oslo": "eu", "tokyo": "as"}, dict.fromkeys("abcd", 1), lossy=True,
                 keys=dict.fromkeys(sources, {"uplink": "4 Mbps"})) as c:
        c.go()
        c.wait_until(TO + 2)
        record = c.record()
    given(sum("woke too late" in e["message"] for e in record.log("oslo")) < 10, "the host stalled")
    missed, leads = {}, {}
    for feed, sent in record.sent.items():
        played = {got.n for edge in c.edges for got in record.seen[edge, "udp", feed]}
        missed[feed] = sum(FROM <= one.t < TO and n not in played for n, one in sent.items())
        leads[feed] = sum(e["event"] == "epoch" and e["feed"] == feed for source in sources for e in record.log(source))
    return missed["a"] <= 12, f"of {(TO - FROM) * 60} frames, no site played {missed}; the lead was taken {leads} times"


main(check)

#!/usr/bin/env python3
"""Two sources with one encoder each state an uplink of 1.78 feeds, enough for one relay, so the others attach below it. The relays are on another
continent. The leader is killed and restarted five times, at least 10 s after the other source came back. No line is throttled.

Right outcome: a leader's death costs a site at most 12 frames.
`control` states no uplink."""

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import Cluster

KILLS = range(18, 78, 12)


def check(control):
    uplink = {} if control else {"uplink": "5.4 Mbps"}
    with Cluster({"s1": "na", "s2": "na"}, {"r1": "as", "r2": "as", "r3": "as"}, {"tokyo": "as", "seoul": "as"}, {"pitch": 3}, lossy=True,
                 keys={"s1": uplink, "s2": uplink}) as c:
        c.go()
        for at in KILLS:
            c.wait_until(at)
            c.restart(c.leader("pitch"), 2)
        c.wait_until(KILLS[-1] + 8)
        record = c.record()
    sent = record.sent["pitch"]
    mbps = sum(one.size for one in sent.values()) * 8 * 60 / len(sent) / 1e6
    played = {got.n for edge in c.edges for got in record.seen[edge, "udp", "pitch"]}
    missed = [sum(at - 1 <= one.t < at + 5 and n not in played for n, one in sent.items()) for at in KILLS]
    return max(missed) <= 12, f"a feed of {mbps:.2f} Mbps; at the leader's deaths, no site played {missed} frames"


main(check)

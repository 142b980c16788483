#!/usr/bin/env python3
"""Two sources carry four feeds, each from one encoder, and state an uplink that is enough for one relay's copy of all four. No line is
throttled. The leader is killed and restarted four times, 10 s after the other source came back.

Right outcome: a leader's death costs a site at most 12 frames. If the uplink is short, the first feed is served first.
`control` states no uplink."""

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import Cluster

KILLS = range(16, 64, 12)


def check(control):
    uplink = {} if control else {"uplink": "7.4 Mbps"}
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "as", "r2": "as", "r3": "eu"}, {"oslo": "eu", "tokyo": "as"}, dict.fromkeys("abcd", 1),
                 lossy=True, keys={"s1": uplink, "s2": uplink}) as c:
        c.go()
        for at in KILLS:
            c.wait_until(at)
            c.restart(c.leader("a"), 2)
        c.wait_until(KILLS[-1] + 8)
        record = c.record()
    given(sum("woke too late" in e["message"] for e in record.log("oslo")) < 10, "the host stalled")
    missed, mbps = {}, 0
    for feed, sent in record.sent.items():
        mbps += sum(one.size for one in sent.values()) * 8 * 60 / len(sent) / 1e6
        played = {got.n for edge in c.edges for got in record.seen[edge, "udp", feed]}
        missed[feed] = [sum(at - 1 <= one.t < at + 5 and n not in played for n, one in sent.items()) for at in KILLS]
    return max(missed["a"]) <= 12, f"feeds of {mbps:.2f} Mbps in all; at the leader's deaths, no site played {missed} frames"


main(check)

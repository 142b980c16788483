#!/usr/bin/env python3
"""The standby and its relay are cut off, so it leads by itself, and misses `slate on`. Both sites hear of the command, and play the slate.
Then the leader dies, and the sites reach the standby's relay again ten seconds before the other relays do.

Right outcome: an edge that knows of `slate on` skips the match, so no site plays a picture that was captured after the slate went up.
In `control` the leader lives."""

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.recorded.frames import SLATE


def check(control):
    def block(hosts, change):
        c.world.change(("block", *ends, change) for a in ("s2", "r3") for b in hosts for ends in ((a, b), (b, a)))

    servers = ["s1", "r1", "r2"]
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "na", "r3": "eu"}, {"ny": "na", "oslo": "eu"}, {"pitch": 0.3}) as c:
        c.add_slate(["pitch"])
        c.go()
        c.wait_until(6)
        c.must("s1", "on-air", "@s1")
        c.wait_until(10)
        given(c.leader("pitch") == "s1", "s1 does not lead")
        block(servers + c.edges, 1)
        c.wait_until(13)
        c.must("s1", "slate", "@s1", "on")
        done = c.now()
        c.wait_until(done + 5)
        if not control:
            c.kill("s1")
        block(c.edges, -1)
        c.wait_until(done + 15)
        block(servers, -1)
        c.wait_until(done + 20)
        record = c.record()
    for edge in c.edges:
        heard = [line["t"] for line in record.log(edge) if line["message"] == "the slate is on"]
        given(heard and heard[0] < done + 2, f"{edge} did not hear of the command")
        given(record.seen[edge, "udp", "pitch"][-1].index == SLATE, f"{edge} did not end with the slate")
    aired = {edge: record.carried(edge, "pitch", done + 4, done + 20)["pitch"] for edge in c.edges}
    return not any(aired.values()), f"pictures of the match that the sites played under `slate on`: {aired}"


main(check)

#!/usr/bin/env python3
"""The standby and its relay lose their paths to the other servers, but every edge reaches all. The standby takes the lead, and the
first source gives way. Then the operator gives `slate on` at the first source, which has most keepers, two relays and both edges.

Right outcome: a control takes effect everywhere within 5.5 s, so both sites play the slate. In `control` no path is cut."""

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.recorded.frames import SLATE


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "na", "r3": "eu"}, {"ny": "na", "oslo": "eu"}, {"pitch": 0.3}) as c:
        c.add_slate(["pitch"])
        c.go()
        c.wait_until(6)
        c.must("s1", "on-air", "@s1")
        c.wait_until(10)
        if not control:
            c.world.change(("block", *ends, 1) for a in ("s2", "r3") for b in ("s1", "r1", "r2") for ends in ((a, b), (b, a)))
        c.wait_until(14)
        c.must("s1", "slate", "@s1", "on")
        done = c.now()
        c.wait_until(done + 17)
        record = c.record()
    for edge in c.edges:
        given(record.carried(edge, "pitch", done - 3, done - 1)["pitch"] > 60, f"{edge} did not play before the command")
    seen = {edge: [got for got in record.seen[edge, "udp", "pitch"] if done + 6 <= got.t < done + 16] for edge in c.edges}
    slate = {edge: sum(got.index == SLATE for got in frames) for edge, frames in seen.items()}
    return min(slate.values()) > 450, f"frames of the slate, of 600, from 6 s after the `Done`: {slate}"


main(check)

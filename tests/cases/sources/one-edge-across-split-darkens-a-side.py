#!/usr/bin/env python3
"""The network splits in two for 35 s. Each side has a source with the same encoder, a relay and a site. One more site, Oslo, reaches both sides.

Right outcome: from 5 s into the split, Oslo and the site on the side that holds the lease play every second. The other site does too, or logs that its source lacks the lease.
In `control` Oslo is on one side."""

from tests.rig.case import VERBOSE, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    with Cluster({"s1": "eu", "s2": "eu"}, {"r1": "eu", "r2": "eu"}, dict.fromkeys(["rome", "bern", "oslo"], "eu"), {"pitch": 0.3}) as c:
        c.go()
        c.wait_until(6)
        c.must("s1", "on-air", "@s1")
        c.wait_until(10)
        one, other = ["s1", "r1", "rome"], ["s2", "r2", "bern"] + ["oslo"] * control
        c.world.change(("block", *ends, 1) for a in one for b in other for ends in ((a, b), (b, a)))
        c.wait_until(47)
        record = c.record()
    if VERBOSE:
        for node in c.nodes:
            print(node, [(round(line["t"], 1), line["message"]) for line in record.log(node) if line["event"] in ("epoch", "standby", "stall")])
    dark = {edge: sum(not record.carried(edge, "pitch", second, second + 1) for second in range(15, 45)) for edge in c.edges}
    stalled = [edge for edge in c.edges if dark[edge]]
    is_told = all(any("lacks the lease" in line["message"] for line in record.log(edge)) for edge in stalled)
    return stalled in ([], ["rome"], ["bern"]) and is_told, f"whole seconds with no frame, of 30: {dark}"


main(check)

#!/usr/bin/env python3
"""A feed's only source is down for 40 s, and comes back with its disk. Early in that time the feed is withdrawn from Oslo, and late in it
granted to Bern. The relays confirm both. No edge is ever down, but the report charges each of the two as down for the part of the outage
in which it had no right.

Right outcome: a site is owed the feed only while it has a right, so neither has more than a moment unrecorded.
`control` leaves the source running."""

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import KEY, Cluster


def check(control):
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu", "bern": "eu"}, {"pitch": 0.5}) as c:
        c.plan["rights"] = [{"feeds": ["pitch"], "to": ["oslo"]}]
        c.go()
        c.wait_until(7)
        c.must("s1", "apply", "cup.toml")
        down = int(c.now()) + 12
        c.wait_until(down)
        if not control:
            c.kill("s1")
        c.wait_until(down + 3)
        c.must("r1", "withdraw", KEY, "@r1", "pitch", "oslo")
        c.wait_until(down + 25)
        c.must("r1", "grant", KEY, "@r1", "pitch", "bern")
        c.wait_until(down + 40)
        if not control:
            c.up("s1")
        c.wait_until(down + 68)
        rows = c.report(["s1", "oslo", "bern"], (down - 5, down + 45))
    unrecorded = {site: rows["pitch", site]["unrecorded_seconds"] for site in c.edges}
    return max(unrecorded.values()) < 5, f"unrecorded seconds of sites that were never down: {unrecorded}"


main(check)

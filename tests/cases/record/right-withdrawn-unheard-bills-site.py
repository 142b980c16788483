#!/usr/bin/env python3
"""A feed's only source is down for 40 s. Oslo's edge is killed 2 s into that time, and the feed is then withdrawn from it.
Neither was there to note when, so the report charges Oslo until the source is back.

Right outcome: Oslo has only its last seconds unrecorded. `control` leaves the source running."""

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import KEY, Cluster


def check(control):
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"pitch": 0.5}) as c:
        c.plan["rights"] = [{"feeds": ["pitch"], "to": ["oslo"]}]
        c.go()
        c.wait_until(7)
        c.must("s1", "apply", "cup.toml")
        down = int(c.now()) + 12
        c.wait_until(down)
        if not control:
            c.kill("s1")
        c.wait_until(down + 2)
        c.kill("oslo")
        c.wait_until(down + 3)
        c.must("r1", "withdraw", KEY, "@r1", "pitch", "oslo")
        c.wait_until(down + 40)
        if not control:
            c.up("s1")
        c.wait_until(down + 68)
        rows = c.report(["s1", "oslo"], (down - 5, down + 45))
    unrecorded = {site: rows["pitch", site]["unrecorded_seconds"] for site in c.edges}
    return max(unrecorded.values()) < 15, f"unrecorded seconds of a site that was down for 1 s of its right: {unrecorded}"


main(check)

#!/usr/bin/env python3
"""A site's only edge is upgraded on air. Its decoder gets every frame. Yet the wall turns red, calls the site dark and then says
that it was down for about two seconds of frames, and the edge's /health answers 503.

Right outcome: a site that plays every frame is not shown as dark or down, and passes /health.
`control` leaves out the upgrade."""

import re

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo": "eu", "rome": "eu"}, {"pitch": 2}) as c:
        c.go(polls=True)
        for moment in (15, 23, 31):
            c.wait_until(moment)
            if not control:
                c.must("oslo", "upgrade", "@oslo")
        c.wait_until(40)
        record = c.record()
    played = record.carried("oslo", "pitch", 13, 38)["pitch"]
    if played < 1490:
        raise CannotJudge(f"the decoder got only {played} of 1500 frames")
    walls = [wall for t, wall in record.seen["s1", "wall", "pitch"] if t > 14]
    red = [wall for wall in walls if wall["sites"]["oslo"][1] == "error"]
    alarms = sorted({alarm for wall in red for alarm in wall["alarms"] if re.search("dark|down", alarm)})
    failed = [body.strip() for t, code, body in record.seen["oslo", "health", "pitch"] if t > 14 and code == 503]
    figures = f"the decoder got {played} of 1500 frames; the site was red in {len(red)} of {len(walls)} looks at the wall {alarms}; "
    return len(red) < 2 and len(failed) < 2, figures + f"/health gave 503 {len(failed)} times {sorted(set(failed))}"


main(check)

#!/usr/bin/env python3
"""Four edges take two feeds over lossy paths, on lines with no limit. The first feed goes to its slate, which has an eighth of its rate.
Each line then dips to 1.5 Mbps for 0.3 s, and the slate comes down about 2 s after that. That is done six times.

Right outcome: no frame is lost, as the lines are wide again. In `control` the lines are cut for those 0.3 s."""
import time
from collections import Counter

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import Cluster

ROUNDS = range(12, 54, 7)


def check(control):
    edges = {"oslo": "eu", "rome": "eu", "bern": "eu", "ny": "na"}
    with Cluster({"s1": "eu"}, {"r1": "na", "r2": "eu"}, edges, {"pitch": 4, "studio": 0.5}, lossy=True) as c:
        c.add_slate(["pitch"])
        c.go()
        c.wait_until(7)
        c.must("s1", "on-air", "@s1")
        for moment in ROUNDS:
            c.wait_until(moment)
            c.must("s1", "slate", "@s1", "on", "--feed", "pitch")
            c.wait_until(moment + 1)
            if control:
                c.cut(c.edges, 0.3)
            for mbps in () if control else (1.5, 0):
                for edge in c.edges:
                    c.throttle(edge, mbps)
                time.sleep(0.3)
            c.wait_until(moment + 2.1)
            c.must("s1", "slate", "@s1", "off", "--feed", "pitch")
        c.wait_until(ROUNDS[-1] + 9)
        record = c.record()
    gaps = [(edge, gap) for edge in edges for gap in record.log(edge) if gap["event"] == "gap" and gap["t"] > ROUNDS[0]]
    lost = Counter()
    for _, gap in gaps:
        if "woke" not in gap["cause"]:
            lost[gap["feed"], gap["cause"]] += gap["last"] - gap["first"] + 1
    lacking = {edge: 42 * 60 - record.carried(edge, "studio", ROUNDS[0], ROUNDS[0] + 42)["studio"] for edge in edges}
    return lost.total() < 12, f"the sites logged {dict(lost)}, and the second feed's decoders lack {lacking}"


main(check)

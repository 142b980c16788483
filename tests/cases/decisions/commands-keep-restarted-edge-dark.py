#!/usr/bin/env python3
"""An operator's script enters next week's rights beside the source, one `grant` after another. Meanwhile three far edges are killed
and started again after 3 s, five times.

Right outcome: each edge plays within 2 s of its start. In `control` no command is given."""
import itertools
import time

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.threads import in_background

WEEK_S = 7 * 24 * 3600
STARTS, WATCHED_S = (17, 29.1, 41.2, 53.3, 65.4), 7
END = STARTS[-1] + WATCHED_S + 2
FAR = dict.fromkeys(("tokyo", "seoul", "pune"), "as")


def check(control):
    paths = {("as", "eu"): (250, 380)}
    feeds = {"pitch": 0.5, "other": 0.2}
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo": "eu"} | FAR, feeds, round_trips_ms=paths) as c:

        def restart_edges():
            for moment in STARTS:
                c.wait_until(moment - 3)
                for edge in FAR:
                    in_background(c.restart, edge, 3)

        c.plan["rights"] = [{"feeds": ["pitch"], "to": c.edges}]
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        in_background(restart_edges)
        for grants in itertools.count():
            if control or c.now() > END:
                break
            start = WEEK_S + 7200 * grants
            c.must("s1", "grant", KEY, "@s1", "other", "oslo", "--from", c.when(start), "--until", c.when(start + 3600))
        c.wait_until(END)
        time.sleep(1)
        record = c.record()
    lacking = []
    for moment, edge in itertools.product(STARTS, FAR):
        lacking.append(300 - record.carried(edge, "pitch", moment + 2, moment + WATCHED_S)["pitch"])
    return max(lacking) < 60, f"beside {grants} grants, of 300 frames from 2 s after each start, the decoders lack {lacking}"


main(check)

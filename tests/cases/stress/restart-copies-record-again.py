#!/usr/bin/env python3
"""Two sources, two feeds and two edges have played for half a minute. The standby is then restarted once and upgraded twice, each
time with its disk whole. Each time it fetches all that the other source holds, and writes it into its as-run record once more.
So its record grows by up to "the last two hours, with 60 sites" for each feed at every start, and reports slow down with it.

Right outcome (docs/reports.md, Where records are kept): a record grows by the hour, and a source catches up on what it missed.
`control` freezes the standby three times instead, for as long."""

import collections
import json
import signal
import time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def lines_of(c, source):
    """How often each entry is in the record."""
    found = collections.Counter()
    for path in (c.dir / "hosts" / source / "node.state/as-run").glob("*.jsonl"):
        for line in path.read_text().splitlines()[:-1]:
            if "n" in (entry := json.loads(line)) and entry["from_us"] < (c.zero + 20) * 1e6:
                found[entry["feed"], entry.get("node", entry["site"]), entry["boot"], entry["n"]] += 1
    return found


def check(control):
    with Cluster({"s1": "eu", "s2": "eu"}, {"r1": "eu"}, {"oslo": "eu", "rome": "eu"}, {"pitch": 0.1, "studio": 0.1}) as c:
        c.go()
        c.wait_until(32)
        before = lines_of(c, "s2")
        for turn in range(3):
            if control:
                c.world.signal("s2", signal.SIGSTOP)
                time.sleep(1)
                c.world.signal("s2", signal.SIGCONT)
            elif turn == 0:
                c.restart("s2", term=True)
            else:
                c.must("s2", "upgrade", "@s2")
            time.sleep(6)
        after = lines_of(c, "s2")
    if len(before) < 20:
        raise CannotJudge(f"the standby's record had only {len(before)} entries")
    return after.total() < 1.2 * len(after), (f"for the first 20 s, the standby's record had {before.total()} lines of {len(before)} entries, "
                                              f"and afterwards {after.total()} lines of {len(after)}")


main(check)

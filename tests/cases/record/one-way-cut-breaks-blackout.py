#!/usr/bin/env python3
"""For nine seconds, nothing that some edges send gets through, though they still hear their servers. Well into that time an operator
switches their channels to another feed, and the switch falls due. When the cut heals, the channels give out frames of the old feed that
were captured seconds after the switch. This is done four times.

Right outcome: the channel waits for the latest decisions, and gives out nothing of the old feed.
`control` cuts both ways."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL
from tests.rig.threads import in_background

STARTS = (9, 24, 39, 54)


def check(control):
    feeds = ["pitch", "studio"]
    edges = dict.fromkeys(["oslo", "rome", "bern", "riga", "graz", "lyon", "cork", "gent"], "eu")
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, edges, dict.fromkeys(feeds, 0.5)) as c:
        for edge in edges:
            del c.plan["edges"][edge]["site"]
            c.add_channel(edge, "pitch", only=True)
        c.go()
        c.wait_until(6)
        c.must("s1", "on-air", "@s1")
        for i, start in enumerate(STARTS):
            c.wait_until(start)
            in_background(c.cut, c.edges, 9 + 0.3 * i, "both" if control else "out")
            c.wait_until(start + 1.5)
            c.must("s1", "switch", KEY, "@s1", feeds[1 - i % 2], "*", "--at", c.when(start + 5))
        c.wait_until(STARTS[-1] + 16)
        record = c.record()
    aired = {}
    for edge in edges:
        if any(record.carried(edge, CHANNEL, start + 12, start + 14)[feeds[1 - i % 2]] < 60 for i, start in enumerate(STARTS)):
            raise CannotJudge(f"{edge} did not make every switch")
        aired[edge] = [record.carried(edge, CHANNEL, start + 6.5, start + 14)[feeds[i % 2]] for i, start in enumerate(STARTS)]
    return not any(map(any, aired.values())), f"frames of the old feed given out after each switch: {aired}"


main(check)

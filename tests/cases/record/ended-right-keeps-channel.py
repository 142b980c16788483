#!/usr/bin/env python3
"""A site with a channel has a timed right to the first part of one match, and a right to the whole of another match on another
feed. That one kicks off after the timed right has ended, while the first is still on. The channel stays with the match that
the site may no longer have, so it is silent all through the match that the site has bought. The report misses no frame.

Right outcome: the channel carries the second match.
`control` leaves out the timed right."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu"}, {"oslo": "eu", "rome": "eu"}, {"north": 1, "south": 1}) as c:
        del c.plan["edges"]["oslo"]["site"]
        c.add_channel("oslo", only=True)
        c.plan["matches"] = {
            "early": {"feeds": ["north"], "from": c.date(8), "until": c.date(40)},
            "late": {"feeds": ["south"], "from": c.date(22), "until": c.date(34)},
        }
        c.plan["rights"] = [{"matches": ["late"], "to": c.edges}]
        c.plan["rights"] += [{"feeds": ["north"], "to": ["oslo"], "from": c.date(3), "until": c.date(16)}] * (not control)
        c.go(polls=True)
        c.wait_until(36)
        record = c.record()
    if record.carried("rome", "south", 23.1, 33.1)["south"] < 570:
        raise CannotJudge("the other site did not play the second match either")
    early, late = record.carried("oslo", CHANNEL, 9, 14)["north"], record.carried("oslo", CHANNEL, 23.1, 33.1)["south"]
    shown = sorted({wall["headline"] for t, wall in record.seen["s1", "wall", "south"] if 26 < t < 33})
    return late > 570, f"the channel gave {early} of 300 frames of the first match, and {late} of 600 of the second, while the wall said {shown}"


main(check)

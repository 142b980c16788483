#!/usr/bin/env python3
"""A site's channel carries a studio feed, and matches from a stadium with a source of its own. Between two matches that source is replaced:
it restarts with an empty state folder, while no node has its feed open. Nothing fails after that, and both hosts get every frame. Yet at
each later cut to that feed, the studio stops at the switch's time and not at the keyframe, and the hosts say that they missed the cut.
The set has no relay, only because a relay would keep the feed open for a minute.

Right outcome: the old feed plays until the new one's keyframe is due, and no cut is missed.
`control` restarts the source with its state folder."""

import itertools

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "eu", "s2": "eu"}, {}, {"oslo-1": "eu", "oslo-2": "eu"}, {"studio": 1, "pitch": 1}) as c:
        c.plan["feeds"]["studio"]["sources"], c.plan["feeds"]["pitch"]["sources"] = ["s1"], ["s2"]
        times = {"first": (8, 20), "second": (38, 70)}
        c.plan["matches"] = {name: {"feeds": ["pitch"], "from": c.date(a), "until": c.date(b)} for name, (a, b) in times.items()}
        c.plan["rights"] = [{"matches": list(times), "to": ["oslo"]}, {"feeds": ["studio"], "to": ["oslo"]}]
        for edge in c.edges:
            c.add_channel(edge, "studio")
        c.go()
        c.wait_until(10)
        c.restart("s2", term=True)  # So that its epoch is surely above a new source's first.
        c.wait_until(15)
        for at, feed in zip(range(42, 66, 4), itertools.cycle(c.feeds)):
            c.must("s1", "switch", KEY, "@s1", feed, "oslo", "--at", c.when(at))
        c.wait_until(26)
        c.restart("s2", 1, "own" if control else "empty", term=True, reboot=True)
        c.wait_until(66)
        record = c.record()
    frames = [got for got in record.seen["oslo-1", "rtp", CHANNEL] if got.t > 42]
    dropped = [b.n - a.n - 1 for a, b in itertools.pairwise(frames) if (a.index, b.index) == (0, 1)]  # The encoders count alike.
    if len(dropped) != 3:
        raise CannotJudge(f"there were {len(dropped)} cuts to the match")
    joined = sum(e["event"] == "switch" and "joined" in e["message"] and e["t"] > 42 for e in record.log("oslo-1"))
    return max(dropped) <= 2 and not joined, f"three cuts to the match dropped {dropped} frames of the studio; {joined} were logged as missed"


main(check)

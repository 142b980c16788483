#!/usr/bin/env python3
"""A site's channel has been switched to the studio. A match on another feed, to which the site has no right, begins and
ends. Afterwards an operator grants the site that feed, with no times. The channel goes dark at once, and stays dark.

Right outcome: the switch holds, since no switch or kick-off follows the grant, and a grant takes nothing away.
`control` gives the grant a `--from` of now."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo": "eu", "rome": "eu"}, {"pitch": 1, "studio": 1}) as c:
        del c.plan["edges"]["oslo"]["site"]
        c.add_channel("oslo", only=True)
        c.plan["matches"] = {"opener": {"feeds": ["pitch"], "from": c.date(14), "until": c.date(20)}}
        c.plan["rights"] = [{"matches": ["opener"], "to": ["rome"]}, {"feeds": ["studio"], "to": ["oslo"]}]
        c.go(polls=True)
        c.wait_until(5)
        c.must("s1", "switch", KEY, "@s1", "studio", "oslo", "--at", c.when(11))
        c.wait_until(26)
        c.must("s1", "grant", KEY, "@s1", "pitch", "oslo", *(["--from", c.when(26)] if control else []))
        c.wait_until(42)
        record = c.record()
    before, after = (record.carried("oslo", CHANNEL, start, start + 10)["studio"] for start in (14, 30))
    if before < 570:
        raise CannotJudge(f"the channel gave only {before} of 600 frames before the grant")
    return after > 570, f"the channel gave {before} of 600 frames of the studio in 10 s before the grant, and {after} in 10 s after it"


main(check)

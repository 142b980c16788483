#!/usr/bin/env python3
"""A site has only a channel, and a standing right to the studio, which the channel carried before its first match. The match is over,
so the channel is rightly silent. The edge is now restarted, as one would do between matches. From then on every frame of the waiting
studio feed is billed as missed, and the wall shows the site as dark, though nothing is wrong.

Right outcome: the time in which a feed waits is standby, and no fault.
`control` leaves out the restart."""

import csv
import io

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo": "eu", "rome": "eu"}, {"pitch": 0.5, "studio": 0.5}) as c:
        del c.plan["edges"]["oslo"]["site"]
        c.add_channel("oslo", "studio", only=True)
        c.plan["matches"] = {"opener": {"feeds": ["pitch"], "from": c.date(8), "until": c.date(14)}}
        c.plan["rights"] = [{"matches": ["opener"], "to": c.edges}, {"feeds": ["studio"], "to": c.edges}]
        c.go(polls=True)
        c.wait_until(18)
        if not control:
            c.restart("oslo", 0, term=True)
        c.wait_until(60)
        said = c.command("s1", "report", c.node_file("s1"), "--site", "oslo", "--feed", "studio", "--from", c.when(30), "--to", c.when(40))
        record = c.record()
    if record.carried("oslo", CHANNEL, 9, 14)["pitch"] < 280:
        raise CannotJudge("the channel did not carry the match")
    row = next(csv.DictReader(io.StringIO(said)))
    looks = [wall["sites"]["oslo"][:2] for t, wall in record.seen["s1", "wall", "studio"] if t > 30]
    red = [state for state, severity in looks if severity == "error"]
    figures = f"in 10 s of waiting, the report has {row['frames_missed']} frames missed ({row['missed_by_cause']}) and {row['standby_seconds']} s of standby; "
    return int(row["frames_missed"]) < 30 and len(red) < len(looks) / 2, figures + f"the site was red in {len(red)} of {len(looks)} looks at the wall {sorted(set(red))}"


main(check)

#!/usr/bin/env python3
"""A site with only a channel shows the studio, and also draws the stadium. The stadium's source is cut off for 5 s while its feed only waits.
The channel is then switched to it, and the source is cut off again.

Right outcome: only the second cut, which the decoder saw, is billed as missed. `control` leaves the first cut out."""

import csv
import io

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"studio": 1, "pitch": 1}) as c:
        def cut(at):
            c.wait_until(at)
            c.split(["s2"])
            c.wait_until(at + 5)
            c.heal(["s2"])

        def missed(start, end):
            said = c.must("s2", "report", "@s2", "@oslo", "--from", c.when(start), "--to", c.when(end))
            return next(int(row["frames_missed"]) for row in csv.DictReader(io.StringIO(said)) if row["feed"] == "pitch")

        c.plan["feeds"]["studio"]["sources"], c.plan["feeds"]["pitch"]["sources"] = ["s1"], ["s2"]
        c.add_channel("oslo", "studio", only=True)
        c.go()
        c.wait_until(8)
        c.must("s1", "switch", KEY, "@s1", "pitch", "oslo", "--at", c.when(24))
        if not control:
            cut(12)
        cut(29)
        c.wait_until(50)
        waiting, on_air = missed(9, 22), missed(26, 38)
        record = c.record()
    given(record.carried("oslo", CHANNEL, 10, 20)["studio"] > 580, "the channel did not play")
    return waiting < 30 and on_air > 200, f"{waiting} frames are billed as missed while the feed waited, and {on_air} while it was on"


main(check)

#!/usr/bin/env python3
"""The leader's RTP input fails while the standby is down for a restart of 3 s. The encoder runs on, and its stamps keep time. The standby
comes back and takes the lead. Sites lack about 240 pictures, but their logs and the report count only those after the standby's start.

Right outcome: pictures lost before the source are counted by their stamps, and each is logged as a gap.
`control` cuts the standby's input for those 3 s, and leaves it running."""

import csv
import io
import itertools

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.threads import in_background


def check(control):
    with Cluster({"s1": "na", "s2": "eu"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"pitch": 1}) as c:
        c.go()
        c.wait_until(14.5)
        if c.leader("pitch") != "s1":
            raise CannotJudge("s1 does not lead")
        in_background(c.cut_input, "s1", "pitch", 60)
        if control:
            c.cut_input("s2", "pitch", 3)
        else:
            c.restart("s2", 3, term=True)
        c.wait_until(38)
        report = c.command("s1", "report", *map(c.node_file, c.sources), "--from", c.when(10), "--to", c.when(26))
        record = c.record()
    played = [got.n for got in record.seen["oslo", "udp", "pitch"] if 12 < got.t < 26]
    lacked = sum(b - a - 1 for a, b in itertools.pairwise(played))
    logged = sum(e["last"] - e["first"] + 1 for e in record.log("oslo") if e["event"] == "gap" and 12 < e["t"] < 26)
    reported = int(next(csv.DictReader(io.StringIO(report)))["frames_missed"])
    if lacked < 150:
        raise CannotJudge(f"the site lacked only {lacked} pictures")
    return min(logged, reported) >= lacked - 5, f"the site lacked {lacked} pictures; it logged {logged}, and the report has {reported}"


main(check)

#!/usr/bin/env python3
"""Two matches follow each other on one feed. A site has a right to the first only. Its decoder is given the first frames of the second,
and the second match's report lists the site as owed that match, with an availability near zero.

Right outcome: a right ends with its match's last frame, and a site that was owed nothing has no availability.
`control` leaves one second between the two matches."""

import csv
import io

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import Cluster


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu"}, {"oslo": "eu", "rome": "eu"}, {"pitch": 0.5}) as c:
        c.plan["matches"] = {
            "first": {"feeds": ["pitch"], "from": c.date(8), "until": c.date(15 if control else 16)},
            "second": {"feeds": ["pitch"], "from": c.date(16), "until": c.date(26)},
        }
        c.plan["rights"] = [{"matches": ["first"], "to": ["oslo"]}, {"matches": ["second"], "to": ["rome"]}]
        c.go()
        c.wait_until(47)
        said = c.command("s1", "report", c.node_file("s1"), "--match", "second")
        record = c.record()
    shares = {row["site"]: row["availability_percent"] for row in csv.DictReader(io.StringIO(said))}
    if float(shares.get("rome") or 0) < 95:
        raise CannotJudge(f"the site that bought the second match did not play it: {shares}")
    given = record.carried("oslo", "pitch", 16, 26)["pitch"]
    return not shares.get("oslo"), f"the site with no right to the second match was given {given} of its frames; that match's availabilities are {shares}"


main(check)

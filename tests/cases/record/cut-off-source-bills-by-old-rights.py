#!/usr/bin/env python3
"""A feed's only source runs on, but is cut off for 30 s. Four seconds into that time the relays confirm that the feed is withdrawn from Rome
and granted to Bern. Both edges run, and hear of that at once.

Right outcome: Rome is charged only until its withdrawal, and Bern's row has the outage from its grant on.
In `control` the source is killed and restarted, and not cut off."""

import csv
import io

from tests.rig.case import main
from tests.rig.internet.recorded.cluster import KEY, Cluster

CHARGES = ("missed_seconds", "unrecorded_seconds", "joining_seconds")


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, dict.fromkeys(["oslo", "rome", "bern"], "eu"), {"pitch": 0.3}) as c:
        c.plan["rights"] = [{"feeds": ["pitch"], "to": ["oslo", "rome"]}]
        c.go()
        c.wait_until(6)
        c.must("s1", "apply", "cup.toml")
        start = int(c.now()) + 5
        c.wait_until(start)
        c.kill("s1") if control else c.split(["s1"])
        c.wait_until(start + 4)
        c.must("r1", "withdraw", KEY, "@r1", "pitch", "rome")
        c.must("r1", "grant", KEY, "@r1", "pitch", "bern")
        c.wait_until(start + 30)
        c.up("s1") if control else c.heal(["s1"])
        c.wait_until(start + 54)
        report = c.must("s1", "report", *(f"@{node}" for node in ["s1", *c.edges]), "--from", c.when(start + 9), "--to", c.when(start + 27))
    charged = dict.fromkeys(c.edges, 0.0)
    for row in csv.DictReader(io.StringIO(report)):
        charged[row["site"]] = round(sum(float(row[column] or 0) for column in CHARGES), 1)
    good = charged["rome"] < 1 and min(charged["oslo"], charged["bern"]) > 16
    return good, f"seconds charged, of 18 in which Oslo and Bern had a right and Rome had none: {charged}"


main(check)

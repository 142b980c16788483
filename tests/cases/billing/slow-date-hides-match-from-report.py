#!/usr/bin/env python3
"""The source's date is an hour behind, and the other hosts overrule it, so a match airs at its true time. Oslo plays it, and Rome is down throughout.
`report` at the source goes by that machine's date: `--all-matches` knows no match that has begun, and `--match` has no row for Rome's outage.
Right outcome: as docs/reports.md says, a wrong date changes no totals. Both reports have Oslo's frames and Rome's unrecorded time.
With the argument `control`, the source's date is right. With `soon`, the report is made 26 s after the match, and not 36 s, and the end of Rome's time may be unknown."""
import csv
import sys
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import successors  # noqa: F401 (it ends the child of faketime)
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, file, nodes, run, start, until
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.loopback.situations.channels import Feeds, match

DATE = "-0" if CONTROL else "-3600"
feeds = Feeds(55, "a", kbps=100)
zero = int(time.time()) + 15
deploy(feeds.plan('[edges]\noslo = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\nrome = { status.listen = 7091 }\n'
                  + match("final", "a", zero, zero + 10) + '[[rights]]\nmatches = "final"\nto = ["oslo", "rome"]\n'))
start("north", "south", "oslo")
nodes["source"] = spawn_node("source", file("source"), ["env", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "faketime", "-f", DATE])
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + (36 if "soon" in sys.argv else 46))
got = len(set(feeds.shown(decoder)) & feeds.between("a", zero, zero + 10))
given(got > 280, f"Oslo got {got} frames of the match")


def seconds(*words: str) -> dict[str, tuple[int, int]]:
    lines = run("report", file("source"), *words, date=DATE)[1].splitlines()
    rows = csv.DictReader(line for line in lines if line.startswith(("site,", "oslo,", "rome,")))
    unplayed = ["unrecorded_seconds", "joining_seconds"] + (["unknown_seconds"] if "soon" in sys.argv else [])
    return {row["site"]: (round(float(row["played_seconds"])), round(sum(float(row[column]) for column in unplayed))) for row in rows}


one, every = seconds("--match", "final"), seconds("--all-matches")
verdict(one == every == {"oslo": (10, 0), "rome": (0, 10)}, f"seconds played and not played: {one} by --match, and {every} by --all-matches")

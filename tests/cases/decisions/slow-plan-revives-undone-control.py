#!/usr/bin/env python3
"""A latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. The plan then replaces that source by a new host,
by `lockstep plan` alone, at a desk whose date is a minute slow. Right outcome: what was undone stays undone, so the site plays at 1.2 s. With the argument `control`, the desk's date is right. It needs faketime."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.desk import install, run, start, stop, write
from tests.rig.loopback.plans import VENUE
from tests.rig.loopback.situations.controls import give_controls, judge_that_controls_stay_undone, start_venue, undo_controls

feed, sink = start_venue()
give_controls("desk/cup.admitting-key")
undo_controls()
stop("venue")
write(VENUE.replace("venue", "studio"))
run("plan", "desk/cup.toml", date=None if CONTROL else "-60s")
install("studio")
start("studio")
time.sleep(6)
judge_that_controls_stay_undone(feed, sink, least=200)

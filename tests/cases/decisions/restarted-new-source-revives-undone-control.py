#!/usr/bin/env python3
"""A latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. The plan then replaces that source by a new host,
which is started before its line works, and is restarted once. Right outcome: what was undone stays undone, so the site plays at 1.2 s.
With the argument `control`, the new host is not restarted."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.desk import install, run, start, stop, write
from tests.rig.loopback.plans import VENUE
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.controls import give_controls, judge_that_controls_stay_undone, start_venue, undo_controls

feed, sink = start_venue()
give_controls("desk/cup.admitting-key")
undo_controls()
stop("venue")
write(VENUE.replace("venue", "studio"))
run("apply", "desk/cup.toml")
install("studio")
firewall("udp dport 7000 drop", "udp sport 7000 drop")
start("studio")
time.sleep(3)
if not CONTROL:
    stop("studio")
    start("studio")
    time.sleep(1)
firewall()
time.sleep(6)
judge_that_controls_stay_undone(feed, sink, least=200)

#!/usr/bin/env python3
"""A latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. The plan then replaces that source by a new host,
and adds a relay beside it. For their first 14 s these two reach only each other. Right outcome: what was undone stays undone, so the site plays at 1.2 s.
With the argument `control`, that lasts 3 s."""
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
write(VENUE.replace("venue", "studio").replace("[edges]", 'spare = { address = "127.0.0.1:7002", status.listen = 7083 }\n[edges]'))
run("apply", "desk/cup.toml")
install("studio", "spare")
NEW = "{ 7000, 7002 }"
firewall(f"udp sport {NEW} udp dport {NEW} accept", f"udp sport {NEW} drop", f"udp dport {NEW} drop")
start("studio", "spare")
time.sleep(3 if CONTROL else 14)
firewall()
time.sleep(4)
time.sleep(6)
judge_that_controls_stay_undone(feed, sink, least=200)

#!/usr/bin/env python3
"""A latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. The plan then replaces that source by a new host.
Before that starts, the relay loses its disk and catches up from the edge, which is then frozen for the new source's first 15 s.
Right outcome: what was undone stays undone, so the site plays at 1.2 s. With the argument `control`, the edge is not frozen."""
import shutil, signal, time

from tests.rig.case import CONTROL
from tests.rig.loopback.desk import install, nodes, run, start, stop, write
from tests.rig.loopback.plans import VENUE
from tests.rig.loopback.situations.controls import give_controls, judge_that_controls_stay_undone, start_venue, undo_controls

feed, sink = start_venue()
give_controls("desk/cup.admitting-key")
undo_controls()
stop("venue")
write(VENUE.replace("venue", "studio"))
run("apply", "desk/cup.toml")
install("studio")
time.sleep(2)
stop("relay")
shutil.rmtree("hosts/relay")
install("relay")
start("relay")
time.sleep(5)
if not CONTROL:
    nodes["oslo"].send_signal(signal.SIGSTOP)
start("studio")
time.sleep(15)
nodes["oslo"].send_signal(signal.SIGCONT)
time.sleep(8)
judge_that_controls_stay_undone(feed, sink, least=200)

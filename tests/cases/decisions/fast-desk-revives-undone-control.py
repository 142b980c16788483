#!/usr/bin/env python3
"""In a set that was admitted by hand, a latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. That source is revoked
at a desk whose date is two minutes fast. Its successor and a new relay, which are given the revocation too, reach the old relay only 15 s later. Nothing is lost after that.
Right outcome: what was undone stays undone, so the site plays at 1.2 s. With the argument `control`, the desk's date is right. It needs faketime."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, run, start, stop
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.controls import admit_replaceable_source, admit_source, admit_spare, give_controls, judge_that_controls_stay_undone, undo_controls
from tests.rig.ts import frames

KEY = "cup.admitting-key"
admit_replaceable_source()
feed, sink = frames(clip(8)), Sink(6000)
start("venue", "relay", "oslo")
time.sleep(4)
give_controls(KEY)
admit_source("studio")
admit_spare()
undo_controls()
stop("venue")
run("keys", "revoke", KEY, "venue", date=None if CONTROL else "+120s")
run("revoke", file("relay"), "venue.revocation")
firewall("udp sport { 7000, 7002 } udp dport { 7001, 7003 } drop", "udp sport { 7001, 7003 } udp dport { 7000, 7002 } drop")
start("spare", "studio")
time.sleep(3)
run("revoke", file("spare"), "venue.revocation")
time.sleep(15)
firewall()
time.sleep(8)
judge_that_controls_stay_undone(feed, sink, least=150, but="but cup")

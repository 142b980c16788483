#!/usr/bin/env python3
"""In a set that was admitted by hand, a latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. That source is revoked.
Its successor reaches a new relay at once, and the old one 15 s later. Right outcome: what was undone stays undone, so the site plays at 1.2 s.
With the argument `control`, it reaches both at once."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, must, run, start, stop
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
must("keys", "revoke", KEY, "venue")
run("revoke", file("relay"), "venue.revocation")
start("spare")
time.sleep(3)
if not CONTROL:
    firewall("udp sport 7000 udp dport { 7001, 7003 } drop", "udp sport { 7001, 7003 } udp dport 7000 drop")
start("studio")
time.sleep(15)
firewall()
time.sleep(8)
judge_that_controls_stay_undone(feed, sink, least=150, but="but cup")

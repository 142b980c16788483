#!/usr/bin/env python3
"""A set runs 0.4.0. Oslo has bought two matches that overlap. During the first its channel is switched to the studio and back. The first ends,
and the channel carries the second. Then every host is upgraded on air, one at a time. Each twin goes dark at its upgrade, for the rest of the match.
Right outcome: the match that is on a channel stays on it through an upgrade.
With the argument `control`, there are no switches."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import await_start, date, deploy, file, order, report_by_feed, run_in_one_line, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.successors import must_upgrade

NEW, case.BIN = case.BIN, other_program("LAST", "0.4.0")
feeds = Feeds(80, "a", "b", "studio", kbps=200)
zero = int(time.time()) + 8
deploy(feeds.plan(TWINS + match("early", "a", zero, zero + 18) + match("late", "b", zero + 3, zero + 500)
                  + '[[rights]]\nfeeds = "studio"\nto = "oslo"\n[[rights]]\nmatches = ["early", "late"]\nto = "oslo"\n'))
HOSTS = "north", "south", "source", "oslo-1", "oslo-2"
start(*HOSTS)
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero)
for feed, at in () if CONTROL else (("studio", 8), ("a", 13)):
    order("switch", feed, "oslo", "--at", date(zero + at))
until(zero + 23)
given(all(gets(1, *decoders)) and feeds.shown(decoders[0])[-1][0] == "b", "the channel did not carry the second match")
case.BIN = NEW
for name in HOSTS:
    must_upgrade(file(name))
time.sleep(8)
got = gets(8, *decoders)
missed = report_by_feed("source")["oslo", "b"]["frames_missed"]
status = run_in_one_line("status", file("source"), "--feed", "b")[1]
verdict(all(got), f"after the upgrade the twins' decoders got {got} bytes in 8 s; the report has {missed} frames missed, and status says {status[:160]!r}")

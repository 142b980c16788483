#!/usr/bin/env python3
"""Oslo has bought two matches, and the second kicks off before the first has ended. In a break of the first, its channel is switched to the studio,
and then back. The first match ends, and the channel stays dark for all of the second.
Right outcome: as under 0.3.0, a switch holds until the next switch, so the second match follows the first.
With the argument `control`, there are no switches."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, file, order, report_by_feed, run_in_one_line, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match

feeds = Feeds(60, "a", "b", "studio", kbps=200)
zero = int(time.time()) + 8
deploy(feeds.plan(TWINS + match("early", "a", zero, zero + 18) + match("late", "b", zero + 3, zero + 500)
                  + '[[rights]]\nfeeds = "studio"\nto = "oslo"\n[[rights]]\nmatches = ["early", "late"]\nto = "oslo"\n'))
start("north", "south", "source", "oslo-1", "oslo-2")
await_start()
decoder, _ = Sink(6000), Sink(6002)
feeds.play()
until(zero)
for feed, at in () if CONTROL else (("studio", 8), ("a", 13)):
    order("switch", feed, "oslo", "--at", date(zero + at))
until(zero + 42)
shown, owed = set(feeds.shown(decoder)), feeds.between("b", zero + 21, zero + 39)
given(shown & feeds.between("a", zero + 15, zero + 17), "the channel did not go back to the first match")
missed = report_by_feed("source")["oslo", "b"]["frames_missed"]
status = run_in_one_line("status", file("source"), "--feed", "b")[1]
verdict(len(owed & shown) > 0.95 * len(owed), f"the decoder got {len(owed & shown)} of {len(owed)} frames of the second match; the report has {missed} missed, and status says {status[:260]!r}")

#!/usr/bin/env python3
"""Oslo buys two matches on one feed. The first has no `until`, so it lasts until the second kicks off. During the first, Oslo is switched to the studio.
Right outcome: the switch holds until the next kick-off, and the channel then carries the second match.
With the argument `control`, the first match ends a second before that kick-off."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(55, "a", "studio")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
{match("first", "a", zero, zero + 14 if CONTROL else None)}{match("second", "a", zero + 15, zero + 100)}
[[rights]]
matches = ["first", "second"]
to = "oslo"
[[rights]]
feeds = "studio"
to = "oslo"
""")))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 2)
order("switch", "studio", "oslo", "--at", date(zero + 8))
until(zero + 32)
shown, owed = feeds.shown(decoder), feeds.between("a", zero + 17, zero + 30)
given(feeds.between("studio", zero + 10, zero + 13) & set(shown), "the switch was not made")
lacking = owed - set(shown)
verdict(len(lacking) < 30, f"the decoder lacks {len(lacking)} of {len(owed)} frames of the match that kicked off at 15 s; it got {feeds.told(shown, zero)}")

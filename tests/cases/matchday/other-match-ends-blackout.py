#!/usr/bin/env python3
"""Oslo buys a match on feed a and the next on feed b. The first goes to extra time, past the second's kick-off. After both have kicked off, the operator
blacks Oslo out with a switch to the studio. No switch or kick-off follows; only the first match's extra time runs out.
Right outcome: the switch holds until the next switch or kick-off, so the decoder gets only the studio.
With the argument `control`, there is no extra time."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, file, must, order, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(55, "a", "b", "studio")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
{match("first", "a", zero, zero + 8)}{match("second", "b", zero + 8, zero + 100)}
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
if not CONTROL:
    must("extend", file("source"), "first", "14s")
until(zero + 10)
order("switch", "studio", "oslo", "--at", date(zero + 15))
until(zero + 34)
shown = feeds.shown(decoder)
given(feeds.between("studio", zero + 17, zero + 20) & set(shown), "the switch was not made")
wrong = set(shown) & (feeds.between("a", zero + 17, zero + 99) | feeds.between("b", zero + 17, zero + 99))
verdict(not wrong, f"{len(wrong)} frames of a match went out in the blackout from 15 s on; the last kick-off was at 8 s; the decoder got {feeds.told(shown, zero)}")

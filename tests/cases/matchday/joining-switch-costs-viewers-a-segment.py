#!/usr/bin/env python3
"""Oslo's twins carry a match, and the operator switches the site to the feed that it has, as a trouble advises. Nothing fails.
Right outcome: viewers of the channel are served every picture.
With the argument `control`, there is no switch."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import follow

feeds = Feeds(50, "a", kbps=300, groups={"a": 60})
zero = int(time.time()) + 12
start(*deploy(feeds.plan(TWINS + match("final", "a", zero, zero + 200))))
await_start()
decoder, served = Sink(6000), (follow(8080), follow(8081))
feeds.play()
until(zero + 8)
if not CONTROL:
    order("switch", "a", "oslo", "--at", date(zero + 16))
until(zero + 34)
owed = feeds.between("a", zero + 10, zero + 26)
given(owed <= set(feeds.shown(decoder)), "the channel did not play")
lacking = [len(owed - {picture for body in list(its.values()) for picture in feeds.within(body)}) for its in served]
verdict(not any(lacking), f"the twins' viewers lack {lacking} pictures")

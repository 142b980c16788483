#!/usr/bin/env python3
"""A channel is switched from a match to the studio. The studio's encoder has lost its link to the source just before, and is back 10 s later, early in a group of 3 s.
Right outcome: once the match has left the channel it stays off, so the decoder gets no picture that lacks its keyframe.
With the argument `control`, the link does not fail."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.channels import Feeds

feeds = Feeds(45, "a", "studio", groups={"a": 100, "studio": 90})
start(*deploy(feeds.plan("""[edges]
oslo = { status.listen = 7083, channel = { feed = "a", outputs = "udp://127.0.0.1:6000?late=1s" } }
""")))
await_start()
decoder = Sink(6000)
until(zero := int(time.time()) + 2)
feeds.play()
until(zero + 4)
order("switch", "studio", "oslo", "--at", date(zero + 12))
until(zero + 11.3)
if not CONTROL:
    firewall("udp dport 5001 drop")
until(zero + 21.3)
firewall()
until(zero + 30)
shown = feeds.shown(decoder)
given(feeds.between("a", zero + 8, zero + 11) | feeds.between("studio", zero + 25, zero + 28) <= set(shown), "the channel did not play")
numbers = [n for feed, n in shown if feed == "a" and n > 240]
again = sum(n - numbers[0] != place for place, n in enumerate(numbers))
verdict(not again, f"{again} frames of the match went out after it had left; the decoder got {feeds.told(shown, zero)}")

#!/usr/bin/env python3
"""A channel is switched from a match to the studio, whose next keyframe comes 7 s later. Early in that wait the studio's encoder loses its link for 0.4 s.
Right outcome: the match plays until that keyframe, less about the dropout and a group of pictures.
With the argument `control`, the link does not fail."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.channels import Feeds

feeds = Feeds(30, "a", "studio", groups={"a": 30, "studio": 240})
start(*deploy(feeds.plan("""[edges]
oslo = { status.listen = 7083, channel = { feed = "a", outputs = "udp://127.0.0.1:6000?late=1s" } }
""")))
await_start()
decoder = Sink(6000)
until(zero := int(time.time()) + 2)
feeds.play()
until(zero + 3)
order("switch", "studio", "oslo", "--at", date(zero + 9))
until(zero + 10)
if not CONTROL:
    firewall("udp dport 5001 drop")
time.sleep(0.4)
firewall()
until(zero + 22)
shown, owed = feeds.shown(decoder), feeds.between("a", zero + 9, zero + 15.9)
given(feeds.between("a", zero + 8, zero + 9) | feeds.between("studio", zero + 17, zero + 19) <= set(shown), "the channel did not play")
lacking = len(owed - set(shown))
verdict(lacking < 60, f"the decoder lacks {lacking} of the match's last {len(owed)} frames; it got {feeds.told(shown, zero)}")

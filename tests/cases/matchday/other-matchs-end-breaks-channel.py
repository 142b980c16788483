#!/usr/bin/env python3
"""Oslo's twins have two matches that overlap. The operator switches them to the second at its kick-off. Fifteen seconds later the first match ends, while
the channel stays on the second, and nothing fails.
Right outcome: nothing happens then. RTP numbers run on, and HLS viewers get every picture.
With the argument `control`, the first match ends after the run."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, rtp_leaps
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import follow

feeds = Feeds(60, "a", "b")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(TWINS + match("first", "a", zero, zero + (90 if CONTROL else 25)) + match("second", "b", zero + 10, zero + 100))))
await_start()
decoder, segments = Sink(6000), follow(8080)
feeds.play()
until(zero + 4)
order("switch", "b", "oslo", "--at", date(zero + 10))
until(zero + 37)
owed = feeds.between("b", zero + 22, zero + 29) & set(feeds.shown(decoder))
given(len(owed) > 190, "the channel did not carry the second match")
lacking = owed - {picture for body in list(segments.values()) for picture in feeds.within(body)}
jumps = [step for step in rtp_leaps(decoder) if not 0 < step < 100]
verdict(not jumps and not lacking, f"RTP numbers leap by {jumps}; HLS lacks {len(lacking)} pictures that the edge played: {feeds.told(sorted(lacking), zero)}")

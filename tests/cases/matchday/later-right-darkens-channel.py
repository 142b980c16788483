#!/usr/bin/env python3
"""Oslo's channel carries the match that it bought, on feed a. Another match, which it did not buy, kicked off a little sooner on feed b.
To switch Oslo to b later, the operator grants it b from a time that is still 20 s away, as docs/feeds.md advises.
Right outcome: the channel carries the bought match until the switch, since `grant` takes nothing away.
With the argument `control`, the plan has no match on feed b."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(60, "a", "b")
zero = int(time.time()) + 10
other = "" if CONTROL else match("other", "b", zero - 2, zero + 100)
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
{match("bought", "a", zero, zero + 100)}{other}
[[rights]]
matches = "bought"
to = "oslo"
""")))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 6)
order("grant", "b", "oslo", "--from", date(zero + 26))
order("switch", "b", "oslo", "--at", date(zero + 31))
until(zero + 37)
shown, owed = feeds.shown(decoder), feeds.between("a", zero + 2, zero + 30)
given(feeds.between("a", zero + 2, zero + 4) & set(shown), "the match did not begin")
lacking = owed - set(shown)
verdict(len(lacking) < 30, f"the decoder lacks {len(lacking)} of the {len(owed)} frames of its match before the switch at 31 s; the grant was given at 6 s; it got {feeds.told(shown, zero)}")

#!/usr/bin/env python3
"""The edge hub-1 has a decoder of its own, and the feed is withdrawn from it. A later plan sells that feed to a taker at hub-1. `apply` exits 0 and
still lists the feed as "withdrawn from hub-1", but hub-1's decoder plays it again. With 0.5.0 the withdrawal held.
Right outcome: `apply` names that and stops, as for any plan that gives a site what was withdrawn from it.
With `control` the taker calls hub-2."""
import time

from hubs_kit import pictures, thin_feed
from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS

feed = thin_feed(50)
PLAN = HUBS.replace("7082", '7082, feeds.world.outputs = "udp://127.0.0.1:6000"') + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[[rights]]
feeds = "world"
to = ["hub-1", "hub-2"]
"""
own = Sink(6000)
desk.start(*desk.deploy(PLAN))
sent = encode(feed, 5000)
await_given("hub-1 plays", lambda: own.data)
desk.done("withdraw", desk.KEY, desk.file("source"), "world", "hub-1")
now = time.time()
time.sleep(5)
given(pictures(sent, now + 1, now + 3, own)[0] == 0, "the withdrawal did not hold")
desk.write(PLAN + f'[[rights]]\nfeeds = "world"\nto = "tv2"\n[takers]\ntv2 = {{ via = "hub-{2 if CONTROL else 1}" }}\n')
code, said = desk.run_in_one_line("apply", "desk/cup.toml")
now = time.time()
time.sleep(12)
had, owed = pictures(sent, now + 6, now + 10, own)
verdict(had == 0 < owed, f"hub-1's decoder got {had} of {owed} frames; `apply` exited {code} and said: {said[:400]}")

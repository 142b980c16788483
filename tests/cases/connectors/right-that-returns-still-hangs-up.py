#!/usr/bin/env python3
"""An operator withdraws a taker's right by mistake, and grants it again a second later. The taker's receiver has a latency of 5 s, so the hub has
not yet hung up. It sends the feed again on that connection, and then hangs up all the same, in the new right, on all that the receiver holds.
Right outcome: the receiver stays connected, and gets the pictures from a second after the grant on. With `control` the grant comes after the hang-up."""
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import got, playing
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page

feed = looped(55, 25, 300)
desk.start(*desk.deploy(HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[takers]
tv2 = { via = "hub-1", latency = "5 s" }
[[rights]]
feeds = "world"
to = "tv2"
"""))
sent = encode(feed, 5000)
await_given("the hub listens", lambda: has_logged("hub-1", "listening on"))
sink, receiver = call(url_on_page("tv2", "hub-1", "world"), 6000, again=True)
playing(sink)
desk.order("withdraw", "world", "tv2")
time.sleep(8 if CONTROL else 1)
desk.order("grant", "world", "tv2")
granted = time.time()
time.sleep(17)
had, owed = got(sent, sink.data, granted + 1, granted + 9)
given(owed > 150, "the encoder had ended")
verdict(had == owed, f"from a second after the grant, the receiver got {had} of {owed} frames, on {has_logged('hub-1', 'sending to')} connections")

#!/usr/bin/env python3
"""A taker with a receiver at each of two hubs is granted the feed `b`, which its channel then carries, and later the feed `a`. One hub is upgraded.
From then on its channel carries `a` there and `b` at the other hub, though nobody has switched it.
Right outcome: both hubs go on sending the same feed.
With `control` no hub is upgraded."""
import time

from hubs_kit import await_hubs, pictures, thin_feed
from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page
from tests.rig.loopback.successors import must_upgrade

feeds = {"a": thin_feed(55), "b": thin_feed(55, 200)}
desk.start(*desk.deploy("rights = []\n" + HUBS + """[feeds]
a = { sources = "source", input = "udp://127.0.0.1:5000" }
b = { sources = "source", input = "udp://127.0.0.1:5001" }
[takers]
tv2 = { via = ["hub-1", "hub-2"], latency = "400 ms" }
"""))
sent = {name: encode(feed, 5000 + n) for n, (name, feed) in enumerate(feeds.items())}
await_hubs("hub-1", "hub-2")
sinks = [call(url_on_page("tv2", f"hub-{n}"), 6000 + n, again=True)[0] for n in (1, 2)]
desk.done("grant", desk.KEY, desk.file("source"), "b", "tv2")
await_given("tv2 plays", lambda: all(sink.data for sink in sinks))
desk.done("grant", desk.KEY, desk.file("source"), "a", "tv2")
time.sleep(6)
if not CONTROL:
    must_upgrade(desk.file("hub-1"))
now = time.time()
time.sleep(13)
got = [{name: pictures(sent[name], now + 6, now + 10, sink)[0] for name in feeds} for sink in sinks]
carried = [[name for name in feeds if one[name] > 50] for one in got]
verdict(carried[0] == carried[1] != [], f"of 100 frames the channel had {got[0]} at hub-1, and {got[1]} at hub-2")

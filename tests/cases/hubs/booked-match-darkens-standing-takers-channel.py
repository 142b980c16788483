#!/usr/bin/env python3
"""The taker tv2 has the feed `world` round the clock, and plays it on its channel. A plan books a match for tomorrow on that feed, and sells it to rai.
`apply` exits 0, and tv2's channel goes dark at once, though its right stands.
Right outcome: tv2's channel plays on, or `apply` stops and says why.
With `control` the match is on another feed."""
import time

from hubs_kit import await_hubs, pictures, thin_feed
from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page

feed = thin_feed(50)
PLAN = HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
other = { sources = "source", input = "udp://127.0.0.1:5001" }
[takers]
tv2 = { via = "hub-1", latency = "400 ms" }
rai = { via = "hub-1" }
[[rights]]
feeds = "world"
to = "tv2"
"""
desk.start(*desk.deploy(PLAN))
sent = encode(feed, 5000)
await_hubs("hub-1")
tv2, _ = call(url_on_page("tv2", "hub-1"), 6000, again=True)
await_given("tv2 plays", lambda: tv2.data)
kick_off = time.time() + 86400
desk.write(PLAN + f"""[[rights]]
matches = "final"
to = "rai"
[matches]
final = {{ feeds = "{'other' if CONTROL else 'world'}", from = {desk.date(kick_off)}, until = {desk.date(kick_off + 7200)} }}
""")
code, said = desk.run_in_one_line("apply", "desk/cup.toml")
applied = time.time()
time.sleep(13)
had, owed = pictures(sent, applied + 5, applied + 10, tv2)
verdict(had > owed - 10 > 0, f"tv2 got {had} of {owed} frames; `apply` exited {code} and said: {said[:400]}")

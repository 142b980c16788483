#!/usr/bin/env python3
"""A plan sells tv2 the semi-final in English. The played semi-final is taken out of the plan, and then tv2 is granted the final on the same feed.
It gets every language, though docs/feeds.md says that a grant has the same selection "even after those rights have left the plan".
Right outcome: tv2 gets English alone, or `grant` says that it will get all.
With `control` the grant comes before the plan."""
import time

from hubs_kit import await_hubs, languages
from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import multiplex
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page
from tests.rig.ts import frames

feed = frames(multiplex(50))
now = time.time()
TIDIED = HUBS + f"""[feeds]
world = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
[takers]
tv2 = {{ via = "hub-1", latency = "400 ms" }}
[[rights]]
matches = "final"
to = "hub-2"
[matches]
final = {{ feeds = "world", from = {desk.date(now)}, until = {desk.date(now + 600)} }}
"""
desk.start(*desk.deploy(TIDIED + f"""semi = {{ feeds = "world", from = {desk.date(now - 7200)}, until = {desk.date(now - 3600)} }}
[[rights]]
matches = "semi"
to = "tv2"
program = 1
audio = ["eng"]
"""))
encode(feed, 5000)
await_hubs("hub-1")
desk.write(TIDIED)
steps = [("apply", "desk/cup.toml"), ("grant", desk.KEY, desk.file("source"), "final", "tv2")]
said = [desk.done(*words) for words in (steps[::-1] if CONTROL else steps)]
tv2, _ = call(url_on_page("tv2", "hub-1", "world"), 6000, again=True)
await_given("tv2 plays", lambda: tv2.data)
time.sleep(4)
got = languages(tv2)
verdict(list(got) == ["eng"] or "language" in said[-1], f"tv2 got the packets {got}; the last command said: {said[-1][:300]}")

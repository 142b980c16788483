#!/usr/bin/env python3
"""tv2 has bought the semi-final in English, and is granted the final on the same feed. A plan takes the played semi-final out, and tv2 keeps English.
Then a desk that still has 0.5.0 grants the feed to another edge. That drops the selections from the table, and tv2 gets every language.
Right outcome: tv2 goes on getting English alone, or the grant is refused.
With `control` this program makes the grant."""
import time

from hubs_kit import await_hubs, languages
from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import multiplex
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page
from tests.rig.ts import frames

old = other_program("OLD", "0.5.0")
feed = frames(multiplex(70))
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
PLAN = TIDIED + f"""semi = {{ feeds = "world", from = {desk.date(now - 7200)}, until = {desk.date(now - 3600)} }}
[[rights]]
matches = "semi"
to = "tv2"
program = 1
audio = ["eng"]
"""
desk.start(*desk.deploy(PLAN))
encode(feed, 5000)
await_hubs("hub-1")
tv2, _ = call(url_on_page("tv2", "hub-1", "world"), 6000, again=True)
desk.done("grant", desk.KEY, desk.file("source"), "final", "tv2")
case.await_given("tv2 plays", lambda: tv2.data)
desk.apply(TIDIED)
applied = time.time()
time.sleep(6)
before = languages(tv2, applied + 2)
given(list(before) == ["eng"], f"after the plan tv2 got {before}")
if not CONTROL:
    case.BIN = old
code, said = desk.run_in_one_line("grant", desk.KEY, desk.file("source"), "world", "hub-2")
granted = time.time()
time.sleep(6)
after = languages(tv2, granted + 2)
verdict(list(after) == ["eng"], f"tv2 got the packets {before}, and after the grant {after}; it exited {code} and said: {said[:200]}")

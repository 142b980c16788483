#!/usr/bin/env python3
"""A plan sells the semi-final in English to a group of takers. One of them, tv2, is granted the final on the same feed, and gets English. Then
`group --remove` takes it out of the group. That says `Done`, and tv2 now gets every language of the final.
Right outcome: tv2 goes on getting English alone, or a command stops and says why.
The change is then copied into the plan, as `apply` demands. With `control` the other taker leaves the group."""
import time

from hubs_kit import await_hubs, languages
from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import multiplex
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page
from tests.rig.ts import frames

feed = frames(multiplex(50))
now = time.time()
PLAN = HUBS + f"""[feeds]
world = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
[takers]
tv2 = {{ via = "hub-1", latency = "400 ms" }}
rai = {{ via = "hub-1" }}
[groups]
english = ["tv2", "rai"]
[matches]
semi = {{ feeds = "world", from = {desk.date(now - 7200)}, until = {desk.date(now - 3600)} }}
final = {{ feeds = "world", from = {desk.date(now)}, until = {desk.date(now + 600)} }}
[[rights]]
matches = "semi"
to = "english"
program = 1
audio = ["eng"]
"""
desk.start(*desk.deploy(PLAN))
encode(feed, 5000)
await_hubs("hub-1")
tv2, _ = call(url_on_page("tv2", "hub-1", "world"), 6000, again=True)
desk.done("grant", desk.KEY, desk.file("source"), "final", "tv2")
await_given("tv2 plays", lambda: tv2.data)
time.sleep(3)
before = languages(tv2)
given(list(before) == ["eng"], f"at first tv2 got {before}")
leaves, stays = ("rai", "tv2") if CONTROL else ("tv2", "rai")
code, said = desk.run_in_one_line("group", desk.KEY, desk.file("source"), "english", leaves, "--remove")
if code == 0:
    desk.write(PLAN.replace('["tv2", "rai"]', f'["{stays}"]'))
    code, said = desk.run_in_one_line("apply", "desk/cup.toml")
changed = time.time()
time.sleep(7)
after = languages(tv2, changed + 2)
verdict(list(after) == ["eng"], f"tv2 got the packets {before}, and then {after}; the last command exited {code} and said: {said[:400]}")

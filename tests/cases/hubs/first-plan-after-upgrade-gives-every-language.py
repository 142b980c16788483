#!/usr/bin/env python3
"""0.5.0 runs a set in which tv2 has bought the semi-final in English, and is granted the final on the same feed. Every host is upgraded on air.
The first plan after that takes the played semi-final out. `apply` exits 0, and tv2 gets every language of the final.
Right outcome: tv2 goes on getting English alone, or `apply` stops and says why.
With `control` the unchanged plan is applied once in between."""
import time

from hubs_kit import await_hubs, languages
from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.multiplex import multiplex
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

new, case.BIN = case.BIN, other_program("OLD", "0.5.0")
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
hosts = desk.deploy(PLAN)
desk.start(*hosts)
encode(feed, 5000)
await_hubs("hub-1")
tv2, _ = call(url_on_page("tv2", "hub-1", "world"), 6000, again=True)
desk.done("grant", desk.KEY, desk.file("source"), "final", "tv2", "hub-1")
case.await_given("tv2 plays", lambda: tv2.data)
case.BIN = new
for host in hosts:
    must_upgrade(desk.file(host))
if CONTROL:
    desk.apply(PLAN)
upgraded = time.time()
time.sleep(8)
before = languages(tv2, upgraded)
given(list(before) == ["eng"], f"after the upgrade tv2 got {before}")
desk.write(TIDIED)
code, said = desk.run_in_one_line("apply", "desk/cup.toml")
applied = time.time()
time.sleep(8)
after = languages(tv2, applied + 2)
verdict(list(after) == ["eng"], f"tv2 got the packets {before}, and after `apply` {after}; it exited {code} and said: {said[:400]}")

#!/usr/bin/env python3
"""A taker is added and calls by its page. A desk that still has 0.5.0 grants something to another site. The next `apply` of the unchanged plan,
by this program, exits 0 and gives the taker another passphrase: the one that follows from the seal. Its receiver is hung up on, and refused from then on.
Right outcome: the taker plays on by the page that it was sent.
With `control` this program makes the grant."""
import time

from hubs_kit import await_hubs, pictures, thin_feed
from tests.rig import case
from tests.rig.case import CONTROL, await_given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page

new, old = case.BIN, other_program("OLD", "0.5.0")
feed = thin_feed(50)
PLAN = HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[takers]
tv2 = { via = "hub-1", latency = "400 ms" }
[[rights]]
feeds = "world"
to = "tv2"
"""
desk.start(*desk.deploy(PLAN))
sent = encode(feed, 5000)
await_hubs("hub-1")
desk.done("apply", "desk/cup.toml")
url = url_on_page("tv2", "hub-1")
tv2, _ = call(url, 6000, again=True)
await_given("tv2 plays", lambda: tv2.data)
case.BIN = new if CONTROL else old
desk.done("grant", desk.KEY, desk.file("source"), "world", "hub-2")
case.BIN = new
code, said = desk.run_in_one_line("apply", "desk/cup.toml")
applied = time.time()
time.sleep(11)
had, owed = pictures(sent, applied + 3, applied + 8, tv2)
page = "the same" if url == url_on_page("tv2", "hub-1") else "another"
verdict(had > owed - 10 > 0, f"tv2 got {had} of {owed} frames, and its page has {page} passphrase; `apply` exited {code} and said: {said[:400]}")

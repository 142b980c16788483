#!/usr/bin/env python3
"""With 0.5.0 a feed is withdrawn from a hub, which stops its taker, as that release's manual says. The operator works by a rights file. After an upgrade
another feed is granted to another edge in that file. Neither `grant` nor `rights` objects, and the taker gets the withdrawn feed again.
Right outcome: the taker stays dark, or a command stops and says why.
With `control` the grant is given at a server, which stops."""
import time

from hubs_kit import await_hubs, pictures, thin_feed
from tests.rig import case
from tests.rig.case import CONTROL, await_given, given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, url_on_page
from tests.rig.loopback.successors import must_upgrade

new, case.BIN = case.BIN, other_program("OLD", "0.5.0")
feed = thin_feed(70)
hosts = desk.deploy(HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
other = { sources = "source", input = "udp://127.0.0.1:5001" }
[takers]
tv2 = { via = "hub-1", latency = "400 ms" }
[[rights]]
feeds = "world"
to = "tv2"
""")
desk.start(*hosts)
sent = encode(feed, 5000)
await_hubs("hub-1")
first, receiver = call(url_on_page("tv2", "hub-1"), 6000)
await_given("tv2 plays", lambda: first.data)
receiver.terminate()
desk.done("withdraw", desk.KEY, "cup.rights", "world", "hub-1")
desk.done("rights", desk.file("source"), "cup.rights")
case.BIN = new
for host in hosts:
    must_upgrade(desk.file(host))
tv2, _ = call(url_on_page("tv2", "hub-1"), 6001, again=True)
time.sleep(6)
given(not tv2.data, "the withdrawal did not hold")
code, said = desk.run_in_one_line("grant", desk.KEY, desk.file("source") if CONTROL else "cup.rights", "other", "hub-2")
if code == 0:
    code, more = desk.run_in_one_line("rights", desk.file("source"), "cup.rights")
    said += " " + more
now = time.time()
time.sleep(12)
had, owed = pictures(sent, now + 6, now + 10, tv2)
verdict(had == 0 < owed, f"tv2 got {had} of {owed} frames; the commands exited {code} and said: {said[:500]}")

#!/usr/bin/env python3
"""A taker has two hubs, and hub-2 cannot open its SRT port, which it logs. The taker moves its receiver from hub-1 to hub-2, and calls there in vain
for the rest of the match. The signed statement calls all that time `theirs`: "no call came after that".
Right outcome: `theirs` ends "when one of them fails" (statements.md). A hub that has no port cannot show that no call came.
With `control` the port is free."""
import socket
import time

from tests.cases.hubs.hubs_kit import await_hubs, row_of, statement, thin_feed, told
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.hubs import HUBS, call, has_logged, url_on_page

feed = thin_feed(62)
other_program = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if not CONTROL:
    other_program.bind(("0.0.0.0", 9001))
zero = int(time.time()) + 16
desk.start(*desk.deploy(HUBS + f"""[feeds]
world = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
[matches]
final = {{ feeds = "world", from = {desk.date(zero)}, until = {desk.date(zero + 20)} }}
[[rights]]
matches = "final"
to = "tv2"
[takers]
tv2 = {{ via = ["hub-1", "hub-2"], latency = "400 ms" }}
"""))
encode(feed, 5000)
await_hubs("hub-1")
first, receiver = call(url_on_page("tv2", "hub-1"), 6000)
desk.until(zero + 6)
receiver.terminate()
call(url_on_page("tv2", "hub-2"), 6001, again=True)
desk.until(zero + 20 + 24)
given(first.data and (CONTROL or has_logged("hub-2", "in use")), "the taker did not play, or hub-2 had its port")
row = row_of(statement("tv2"), "world")
verdict(row["by_fault"]["theirs"]["seconds"] < 2, f"the receiver called hub-2 at once, and the statement has {told(row)}")

#!/usr/bin/env python3
"""Oslo has two matches at once. Its host oslo-1 has an output for the second, and oslo-2 shows the first on its channel. In the match a plan gives oslo-1
an output for the first instead. Nothing fails, but the statement has up to a second of missed frames: the feed counts as wanted for longer than its output was there.
Right outcome: the second match is played, and then on standby, with no gap.
With `control` the plan leaves the output as it is."""
import time

from tests.cases.hubs.hubs_kit import row_of, statement, thin_feed, told
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import encode

feeds = [thin_feed(70, kbps) for kbps in (150, 200)]
zero = int(time.time()) + 18
plan = f"""name = "cup"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }}
[relays]
relay = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo-1 = {{ site = "oslo", status.listen = 7082, feeds.b.outputs = "udp://127.0.0.1:6001" }}
oslo-2 = {{ site = "oslo", status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000" }}
[feeds]
a = {{ sources = "source", input = "udp://127.0.0.1:5000" }}
b = {{ sources = "source", input = "udp://127.0.0.1:5001" }}
[matches]
first = {{ feeds = "a", from = {desk.date(zero - 1)}, until = {desk.date(zero + 24)} }}
second = {{ feeds = "b", from = {desk.date(zero)}, until = {desk.date(zero + 24)} }}
[[rights]]
matches = ["first", "second"]
to = ["oslo-1", "oslo-2"]
"""
desk.start(*desk.deploy(plan))
channel, decoder = Sink(6000), Sink(6001)
for n, feed in enumerate(feeds):
    encode(feed, 5000 + n)
desk.until(zero + 8)
desk.apply(plan if CONTROL else plan.replace("feeds.b.outputs", "feeds.a.outputs"))
desk.until(zero + 24 + 23)
row = row_of(statement("oslo"), "b", "second")
given(channel.data and decoder.data, "Oslo did not play")
verdict(sum(gap["frames"] or 0 for gap in row["gaps"] if gap["cause"] == "no output took it") < 5, f"the statement has {told(row)}")

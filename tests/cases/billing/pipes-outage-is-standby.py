#!/usr/bin/env python3
"""Oslo has two matches at once. Its host oslo-1 gives the second to a decoder through a pipe, and oslo-2 shows the first on its channel. oslo-1 is cut off
for 10 s in the match, so that decoder is dark. The final statement has no gap: the time is standby, since only a socket counts as taking a feed by name.
Right outcome: "A feed that the site was taking by name, at any of its hosts, is missed instead" (reports.md).
With `control` the decoder takes it by UDP."""
import os
import time

from tests.cases.hubs.hubs_kit import FPS, pictures, row_of, statement, thin_feed, told
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import encode, udp
from tests.rig.loopback.sandbox import cut_off, firewall
from tests.rig.threads import in_background


def read_pipe():
    send = udp(6001)
    with open("decoder.pipe", "rb") as pipe:
        while data := pipe.read(188):
            send(data)


feeds = [thin_feed(70, kbps) for kbps in (150, 200)]
output = "udp://127.0.0.1:6001" if CONTROL else os.path.abspath("decoder.pipe")
os.mkfifo("decoder.pipe")
in_background(read_pipe)
zero = int(time.time()) + 18
desk.start(*desk.deploy(f"""name = "cup"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }}
[relays]
relay = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo-1 = {{ site = "oslo", status.listen = 7082, feeds.b.outputs = "{output}", listen = "127.0.0.1:7010" }}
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
"""))
channel, decoder = Sink(6000), Sink(6001)
sent = [encode(feed, 5000 + n) for n, feed in enumerate(feeds)]
desk.until(zero + 2)
cut_off(7010)
desk.until(zero + 12)
firewall()
desk.until(zero + 24 + 23)
whole = statement("oslo")
row = row_of(whole, "b", "second")
had, owed = pictures(sent[1], zero, zero + 24, decoder)
lacked = (owed - had) / FPS
given(whole["final"] and channel.data and 5 < lacked < 20, f"the decoder lacked {lacked} s")
verdict(sum(gap["seconds"] for gap in row["gaps"]) > lacked - 1, f"the decoder lacked {lacked:.1f} s, and the statement has {told(row)}")

#!/usr/bin/env python3
"""Oslo takes a studio feed from one source, and a match from the venue's. The venue's source is killed 6 s before full time, so Oslo cannot hand in its last
entries of the match. The statement of that span, from both records, is signed as `final`, since Oslo has been heard on the other feed. The venue's source comes
back, and the same command signs a second `final` statement with other figures.
Right outcome: two statements of one match that are both `final` have the same figures. The first may say that it is not final.
With `control` Oslo has no right to the studio feed."""
import time

from tests.cases.hubs.hubs_kit import row_of, statement, thin_feed, told
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import encode

feeds = [thin_feed(100, kbps) for kbps in (150, 200)]
zero = int(time.time()) + 16
desk.start(*desk.deploy(f"""name = "cup"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080, status.check_content = false }}
venue = {{ address = "127.0.0.1:7003", status.listen = 7084, status.check_content = false }}
[relays]
relay = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo = {{ status.listen = 7082 }}
rome = {{ status.listen = 7083, feeds.studio.outputs = "udp://127.0.0.1:6002" }}
[feeds]
studio = {{ sources = "source", input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }}
world = {{ sources = "venue", input = "udp://127.0.0.1:5001", outputs = "udp://127.0.0.1:6001" }}
[matches]
final = {{ feeds = "world", from = {desk.date(zero)}, until = {desk.date(zero + 20)} }}
[[rights]]
matches = "final"
to = "oslo"
[[rights]]
feeds = "studio"
to = {["rome"] if CONTROL else ["oslo", "rome"]}
"""))
sinks = [Sink(6000 + n) for n in range(3)]
for n, feed in enumerate(feeds):
    encode(feed, 5000 + n)
words = ["--from", desk.date(zero), "--to", desk.date(zero + 20), "--record", desk.file("source"), "--record", desk.file("venue")]
desk.until(zero + 14)
desk.kill("venue")
desk.until(zero + 20 + 35)
first = statement("oslo", *words)
desk.start("venue")
time.sleep(22)
second = statement("oslo", *words)
given(sinks[1].data, "Oslo did not play the match")
before, after = row_of(first, "world"), row_of(second, "world")
verdict(not first["final"] or before == after,
        f"the first statement (final: {first['final']}) has {told(before)}. The second (final: {second['final']}) has {told(after)}")

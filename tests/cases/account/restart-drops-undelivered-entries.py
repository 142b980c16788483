#!/usr/bin/env python3
"""The source cannot be reached from late in a match until after its end, when one site's edge is stopped and another's is killed. Both are started again.
Their last entries are then only on their own disks.
Right outcome: once the source is back, its report has what each edge's own has.
With the argument `control`, the edges are not restarted."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.desk import date, nodes, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, two_clips

north, _ = two_clips(60)
# An entry ends at each ten seconds, so the source stops while a long one is open.
zero = (int(time.time()) + 25) // 10 * 10
begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 19)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.north.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
[[rights]]
matches = ["final"]
to = ["oslo", "rome"]
""")
encode(north, 5000)
until(zero + 18)
stop("source")
until(zero + 25)
if not CONTROL:
    stop("oslo")
    nodes["rome"].kill()
    nodes["rome"].wait()
    start("oslo", "rome")
until(zero + 28)
start("source")
until(zero + 55)
own = {site: report(site)[site]["frames_played"] for site in ("oslo", "rome")}
given(min(own.values()) > 400, f"the edges played only {own}")
billed = {site: report("source")[site]["frames_played"] for site in own}
verdict(billed == own, f"the edges' own records have {own} frames played, and the source's has {billed}")

#!/usr/bin/env python3
"""Rome's only host has broken down. A spare host, which the plan has at Oslo, is made Rome's by the API's `site`, with `force`.
It so gets the final, to which only Rome has a right, and its decoder plays all of it.
Right outcome: Rome's report has the final as played, and Oslo's has none of it.
With the argument `control`, the host is moved by the plan."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import call, token
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import apply, date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(90)
zero, decoder = int(time.time()) + 28, Sink(6000)
plan = TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 15)} }}
[edges]
oslo-1 = {{ site = "oslo", feeds.north.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }}
rome-1 = {{ site = "rome", feeds.north.outputs = "udp://127.0.0.1:6002", status.listen = 7084 }}
spare = {{ site = "oslo", feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7085 }}
[[rights]]
matches = ["final"]
to = ["rome"]
"""
admin = begin(plan, leave_out=["rome-1"])
sent = encode(north, 5000)
if CONTROL:
    apply(plan.replace('spare = { site = "oslo"', 'spare = { site = "rome"'))
else:
    ok(admin, "site", {"site": "rome", "edges": ["rome-1", "spare"], "force": True})
until(zero + 39)
got, made = got_frames(sent, decoder, zero, zero + 15)
given(got > 300, f"the spare's decoder got only {got} frames")
billed = {}
for site in "rome", "oslo":
    report = call(token(site, "site", "--site", site), "report?match=final")[1]
    billed[site] = next(((row["frames_played"], row["availability_percent"]) for row in report.get("sites", [])), (0, None))
verdict(
    billed["rome"][0] >= got - 5 and billed["oslo"][0] == 0,
    f"Rome's new host played {got} of the final's {made} frames; the sites' own reports have these frames and percentages: {billed}",
)

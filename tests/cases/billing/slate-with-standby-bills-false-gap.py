#!/usr/bin/env python3
"""One encoder feeds a source and its standby, and both have the slate. The encoder stops for 8 s of a match. No source restarts, and the lead does not change.
Right outcome: no frame was published in that pause, so Oslo misses none.
With the argument `control`, the feed has no standby."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, log, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import FPS, TWO_FEEDS, begin, rows, two_clips

north, _ = two_clips(80)
slate, decoder = Path("slate.ts").absolute(), Sink(6000)
slate.write_bytes(clip(2, f"-c:v libx264 -preset ultrafast -g {FPS} -b:v 100k", rate=FPS, audio="-an"))
plan = TWO_FEEDS.replace('5000" }', f'5000", slate = "{slate}" }}')
if not CONTROL:
    spare = 'spare = { address = "127.0.0.1:7005", status.listen = 7085, feeds.north.input = "udp://127.0.0.1:5005" }'
    plan = plan.replace('["source"]', '["source", "spare"]', 1).replace("[relays]", spare + "\n[relays]")
zero = int(time.time()) + 18
encode(north, 5000, 5005)
admin = begin(plan + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 20)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[[rights]]
matches = ["final"]
to = ["oslo"]
""")
until(zero + 5)
firewall("udp dport { 5000, 5005 } drop")
until(zero + 13)
firewall()
until(zero + 44)
row = rows(admin, "match=final")["oslo", "north"]
given(row["slate_seconds"] > 5, "the slate did not go up")
logged = [gap["message"] for gap in log("oslo", "gap") if gap["time"] > date(zero)]
verdict(
    row["frames_missed"] < 10 or logged,
    f"Oslo logged the gaps {logged} and the stalls {[stall['cause'] for stall in log('oslo', 'stall')]}; "
    f"its row has {row['slate_seconds']} s of slate, {row['missed_seconds']} s missed, and the missed frames {row['missed_by_cause']}",
)

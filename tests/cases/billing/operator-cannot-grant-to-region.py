#!/usr/bin/env python3
"""An operator whose token is for the feed `north` grants that feed's match to the region `nordic`, which holds no right yet.
Right outcome: it may, since the match is its own. Oslo then has the match.
With the argument `control`, the grant names Oslo."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.api import call, token
from tests.rig.loopback.desk import date
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok

admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(time.time() + 3600)}, until = {date(time.time() + 7200)} }}
[edges]
oslo = {{ region = "nordic", feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.north.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
[[rights]]
matches = ["final"]
to = ["rome"]
""")
operator = token("olga", "operator", "--feed", "north")
status, answer = call(operator, "grant", {"what": ["final"], "to": ["oslo" if CONTROL else "nordic"]})
matches = [match["name"] for match in ok(admin, "schedule?site=oslo")["matches"]]
verdict(status == 200 and matches == ["final"], f"the grant gave {status} ({answer.get('error')}); Oslo has {matches}")

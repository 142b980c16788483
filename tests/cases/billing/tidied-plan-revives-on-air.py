#!/usr/bin/env python3
"""In the semi-final the operator runs `off-air` for half-time, and then `on-air`. The match ends, the encoder stops, and the feed is off air.
The played match is then taken out of the plan. The final is tomorrow.
Right outcome: between its matches the feed stays off air, and the wall is not red.
With the argument `control`, there were no commands at half-time."""
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import apply, date
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(50)
now = time.time()
plan = TWO_FEEDS + f"""[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[matches]
final = {{ feeds = ["north"], from = {date(now + 86400)}, until = {date(now + 93600)} }}
"""
admin = begin(plan + f'semi = {{ feeds = ["north"], from = {date(now - 60)}, until = {date(now + 3600)} }}\n')
encode(north, 5000)
playing(Sink(6000))
if not CONTROL:
    ok(admin, "off-air", {"feed": "north"})
    ok(admin, "on-air", {"feed": "north"})
time.sleep(2)
ok(admin, "end", {"match": "semi"})
time.sleep(2)
firewall("udp dport 5000 drop")
await_given("the feed was off air", lambda: ok(admin, "feed-status?feed=north")["state"] == "off_air")
time.sleep(5)
apply(plan)
time.sleep(12)
wall = ok(admin, "feed-status?feed=north")
verdict(
    wall["state"] == "off_air",
    f"after the plan was tidied the feed is {wall['state']}, and the wall is {wall['severity']}, \"{wall['headline']}\"; "
    f"`controls` lists {ok(admin, 'controls')['controls']}",
)

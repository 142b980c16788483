#!/usr/bin/env python3
"""Two venues each have a source with one feed, and a match is on at both. The API is beside the first, whose wall shows both by `status.others`.
The second source dies, and Rome goes dark.
Right outcome: `status` still lists that feed, and is red, as the wall is.
That holds for the operator of that feed too. With the argument `control`, only its encoder stops."""
import json
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback.api import token
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import date, nodes
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips
from tests.rig.loopback.viewers import open_url

north, south = two_clips(80)
now, oslo, rome = time.time(), Sink(6000), Sink(6001)
plan = TWO_FEEDS.replace('south = { sources = ["source"]', 'south = { sources = ["lyon"]').replace(
    "status.listen = 7080 }",
    'status.listen = 7080, status.others = ["127.0.0.1:7085"] }\nlyon = { address = "127.0.0.1:7005", status.listen = 7085 }',
)
admin = begin(plan + f"""[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
semi = {{ feeds = ["south"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.south.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
[[rights]]
matches = ["final"]
to = ["oslo"]
[[rights]]
matches = ["semi"]
to = ["rome"]
""")
operator = token("sam", "operator", "--feed", "south")
encode(north, 5000)
encode(south, 5001)
playing(oslo, rome)
await_given("the API showed both feeds", lambda: [feed["state"] for feed in ok(admin, "status")["feeds"]] == ["live", "live"])
if CONTROL:
    firewall("udp dport 5001 drop")
else:
    nodes["lyon"].kill()
time.sleep(10)
wall = json.load(open_url("http://127.0.0.1:7080/feeds.json"))
given(gets(1, rome) == [0] and wall["severity"] == "error", "Rome is not dark, or the wall is not red")
views = {"the wall": wall, "the API": ok(admin, "status"), "the API for south's operator": ok(operator, "status")}
verdict(
    all(view["severity"] == "error" and any(feed["feed"] == "south" for feed in view["feeds"]) for view in views.values()),
    "Rome is dark; " + "; ".join(f"{who} has {[feed['feed'] for feed in view['feeds']]}, {view['severity']}, \"{view['headline']}\"" for who, view in views.items()),
)

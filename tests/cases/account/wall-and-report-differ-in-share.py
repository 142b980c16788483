#!/usr/bin/env python3
"""Oslo is down for a while early in a match, and Rome's channel is switched away from it. Later the only source is restarted.
Right outcome: the match's card on the wall gives each site the share of the match so far that the report gives it.
With the argument `control`, there is neither the switch nor the restart."""
import json
import time
import urllib.request

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import date, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, rows, two_clips

north, south = two_clips(110)
# The wall counts an entry once it has ended, which is at each ten seconds.
zero = (int(time.time()) + 25) // 10 * 10
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 86)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ channel.outputs = "udp://127.0.0.1:6001", feeds.north = {{}}, feeds.south = {{}}, status.listen = 7084 }}
[[rights]]
matches = ["final"]
to = ["oslo", "rome"]
[[rights]]
feeds = ["south"]
to = ["rome"]
""")
encode(north, 5000), encode(south, 5001)
until(zero + 4)
stop("oslo")
until(zero + 16)
start("oslo")
if not CONTROL:
    ok(admin, "switch", {"feed": "south", "sites": ["rome"]})
    until(zero + 55)
    stop("source")
    time.sleep(5)
    start("source")
until(zero + 85)
board = json.load(urllib.request.urlopen("http://127.0.0.1:7080/matches.json?match=final"))
shown = {site["name"]: site["share_percent"] for site in board["matches"][0]["sites"]}
until(zero + 110)
billed = {site: rows(admin, "match=final")[site, "north"]["availability_percent"] for site in shown}
verdict(all(abs(shown[site] - billed[site]) < 3 for site in ("oslo", "rome")), f"the wall has {shown}, and the report {billed}")

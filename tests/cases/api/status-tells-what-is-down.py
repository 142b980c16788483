#!/usr/bin/env python3
"""Oslo's edge dies ten minutes before its match. Then the source of a match that is on dies, and the API is restarted.
Right outcome: Oslo's status says that its edge does not stand by, and `status` lists the dead source's feed in red."""
import time

from tests.rig.case import await_given, verdict
from tests.rig.loopback.api import await_that, serve
from tests.rig.loopback.desk import date, nodes, stop
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok


def standing_by():
    return [feed.get("standing_by") for feed in ok(admin, "site-status?site=oslo")["feeds"]]


now = time.time()
plan = TWO_FEEDS.replace('south = { sources = ["source"]', 'south = { sources = ["lyon"]').replace(
    "status.listen = 7080 }",
    'status.listen = 7080, status.others = ["127.0.0.1:7085"] }\nlyon = { address = "127.0.0.1:7005", status.listen = 7085 }',
)
admin = begin(plan + f"""[matches]
final = {{ feeds = ["north"], from = {date(now + 600)}, until = {date(now + 3600)} }}
semi = {{ feeds = ["south"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[[rights]]
matches = ["final"]
to = ["oslo"]
""")
await_given("the API showed both feeds", lambda: len(ok(admin, "status")["feeds"]) == 2)
await_that("Oslo stood by", lambda: standing_by() == [True])
nodes["oslo"].kill()
time.sleep(11)
await_that("Oslo's edge was said to be down", lambda: standing_by() == [False])
nodes["lyon"].kill()
stop("api")
serve()
ok(admin, "matches")
feeds = {feed["feed"]: (feed["state"], feed["severity"]) for feed in ok(admin, "status")["feeds"]}
verdict(feeds.get("south") == ("silent", "error"), f"the restarted API has {feeds}")

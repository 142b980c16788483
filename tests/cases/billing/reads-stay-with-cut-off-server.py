#!/usr/bin/env python3
"""The API names three servers. The relay that it uses loses its way to the other two, though the API still reaches all three.
An operator then extends the final beside the source, which is done.
Right outcome: `matches` and Oslo's `schedule` show the new end, or say that they cannot.
With the argument `control`, that relay dies instead."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import call
from tests.rig.loopback.desk import date, file, nodes, run
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin

now = int(time.time())
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
oslo = {{ status.listen = 7083 }}
""", 'servers = ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7000"]', leave_out=["oslo"])
if CONTROL:
    nodes["east"].kill()
else:
    firewall("udp sport 7001 udp dport { 7000, 7002 } drop", "udp dport 7001 udp sport { 7000, 7002 } drop")
time.sleep(3)
code, said = run("extend", file("source"), "final", "30m")
given(code == 0, said)
time.sleep(15)
seen = {}
for path in "matches", "schedule?site=oslo":
    status, answer = call(admin, path)
    seen[path] = (status, answer.get("date"), answer["matches"][0]["until"][:19] + "Z" if status == 200 else None)
verdict(
    all(status != 200 or end == date(now + 5400) for status, _, end in seen.values()),
    f"the final ends at {date(now + 5400)}; 15 s after that was done, the status, date and end were {seen}",
)

#!/usr/bin/env python3
"""Two copies of the API run with the same key and the same `servers`, as behind a balancer. A booking system sends grants to each in turn. Nothing fails.
Right outcome: every call is `done`, and every grant is in force.
With the argument `control`, the second copy has a key of its own."""
import collections
import http.client
import json
import random
import time
from pathlib import Path

from tests.rig.case import BIN, CONTROL, await_given, verdict
from tests.rig.loopback.api import tls
from tests.rig.loopback.desk import date, log
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok
from tests.rig.threads import in_background

plan = TWO_FEEDS.replace('["api"]', '["api", "other"]') + '[edges]\noslo = { status.listen = 7083 }\n[[rights]]\nfeeds = ["south"]\nto = ["oslo"]\n'
admin = begin(plan, 'servers = ["127.0.0.1:7000"]\nstate_dir = "api.state"')
second = Path("api/api.toml").read_text().replace("7443", "7444")
Path("api/second.toml").write_text(second.replace("api.operator-key", "../desk/other.operator-key") if CONTROL else second)
spawn([BIN, "api", "serve", "api/second.toml"], stderr=open("second.log", "w"))
await_given("the second API started", lambda: log("second", "started"))
now, answers = int(time.time()), {}


def grant(port, until):
    connection = http.client.HTTPSConnection("localhost", port, context=tls(), timeout=60)
    connection.request("POST", "/v1/grant", json.dumps({"what": ["north"], "to": ["oslo"], "until": until}), {"Authorization": f"Bearer {admin}"})
    answers[until] = connection.getresponse().status


while time.time() < now + 100 and len(answers) < 200:
    calls, base = [], now + 3600 + len(answers)
    for n, port in enumerate((7443, 7444)):
        calls.append(in_background(grant, port, date(base + n)))
        time.sleep(random.uniform(0, 0.06))
    for one in calls:
        one.join()
time.sleep(1)
in_force = {(held["until"] or "").replace(".000", "") for held in ok(admin, "rights")["feed_grants"]}
lost = [until for until, status in answers.items() if status == 200 and until not in in_force]
verdict(not lost and set(answers.values()) == {200}, f"the answers were {dict(collections.Counter(answers.values()))}, and {len(lost)} grants that were done are not in force")

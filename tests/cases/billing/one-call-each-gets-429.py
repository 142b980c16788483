#!/usr/bin/env python3
"""Sixty sites have their pages open, which ask for `site-status` every 3 s, one call at a time. The standby source's machine loses its power.
Right outcome: a site may have 8 calls under way, so none is told that it has too many.
With the argument `control`, the standby stays up."""
import collections
import random
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import BESIDE_SOURCE, call
from tests.rig.loopback.desk import nodes
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok
from tests.rig.threads import in_background

SITES = [f"site-{n}" for n in range(60)]
plan = TWO_FEEDS.replace('["source"]', '["source", "spare"]', 1).replace(
    "[relays]", 'spare = { address = "127.0.0.1:7005", status.listen = 7085, feeds.north.input = "udp://127.0.0.1:5005" }\n[relays]'
)
admin = begin(plan + "".join(f"[edges.{site}]\n" for site in SITES), BESIDE_SOURCE + '\nstatus_ports = ["127.0.0.1:7085"]', SITES)
logins = [ok(admin, "tokens", {"name": site, "role": "site", "site": site})["token"] for site in SITES]
if not CONTROL:
    firewall("tcp dport 7085 drop")
    nodes["spare"].kill()
ends, answers = time.time() + 40, []


def page(login):
    time.sleep(random.uniform(0, 3))
    while time.time() < ends:
        answers.append(call(login, "site-status")[0])
        time.sleep(3)


for thread in [in_background(page, login) for login in logins]:
    thread.join()
given(200 in answers, "no call was answered")
verdict(429 not in answers, f"the answers were {dict(collections.Counter(answers))}")

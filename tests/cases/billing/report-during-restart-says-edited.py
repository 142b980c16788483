#!/usr/bin/env python3
"""Accountants fetch reports by the API while the source is restarted twelve times. Nobody touches the record.
Right outcome: no report says that the record has been edited.
With the argument `control`, the source is not restarted."""
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback.api import call, token
from tests.rig.loopback.desk import start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, two_clips
from tests.rig.threads import in_background

# Sites that never come make the record longer, as a few minutes of a real one would.
ABSENT = [f"site-{n}" for n in range(150)]
north, _ = two_clips(110)
plan = TWO_FEEDS + '[edges.oslo]\nfeeds.north.outputs = "udp://127.0.0.1:6000"\nstatus.listen = 7083\n'
admin = begin(plan + "".join(f"[edges.{site}]\n" for site in ABSENT), leave_out=ABSENT)
encode(north, 5000)
await_given("there was a report", lambda: call(admin, "report?site=oslo")[0] == 200)
answers, is_over = [], False


def fetch(login):
    while not is_over:
        status, answer = call(login, "report?site=oslo")
        answers.append((status, answer.get("record") or answer["error"]))


readers = [in_background(fetch, login) for login in (admin, admin, admin, token("oslo-desk", "site", "--site", "oslo"))]
for _ in range(12):
    if not CONTROL:
        stop("source")
        start("source")
    time.sleep(4)
is_over = True
for reader in readers:
    reader.join()
given(call(admin, "report?site=oslo")[1].get("record") == "sealed", "the record is not sealed at the end")
edited = [status for status, text in answers if "edited" in text]
verdict(not edited, f"{len(edited)} of {len(answers)} reports said that the record was edited, with the statuses {set(edited) or 'none'}; at the end it was sealed")

#!/usr/bin/env python3
"""A client's pool leaves a connection idle for 12 s, and its library writes a date with small letters and an integer as 5.0.
Right outcome: the connection still serves, both are taken, and an answer has its date and lets a page elsewhere read `Retry-After`."""
import json
import time
from email.utils import parsedate_to_datetime

from tests.rig.case import verdict
from tests.rig.loopback.api import connect, require
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin


def post(path, body):
    connection.request("POST", f"/v1/{path}", json.dumps(body), {"Authorization": f"Bearer {admin}"})
    answer = connection.getresponse()
    return answer, json.load(answer)


admin = begin(TWO_FEEDS + "[edges]\noslo = { status.listen = 7083 }\n")
connection = connect()
answer, body = post("grant", {"what": ["north"], "to": ["oslo"], "until": "2060-01-01t00:00:00z"})
require(answer.status == 200, f"small letters gave {body}")
require(abs(parsedate_to_datetime(answer.headers["Date"]).timestamp() - time.time()) < 60, "the date is wrong")
require(answer.headers["Access-Control-Expose-Headers"] == "Retry-After", "Retry-After is hidden")
_, body = post("grant", {"what": [f"f{n}" for n in range(12_000)], "to": [f"s{n}" for n in range(12_000)]})
require("million" in body["error"], f"144 million rights gave {body}")
time.sleep(12)
_, body = post("revoke", {"revocation": "none", "undo_since": 5.0})
verdict("revocation is damaged" in body["error"], f"5.0 gave {body}")

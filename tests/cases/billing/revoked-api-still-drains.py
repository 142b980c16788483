#!/usr/bin/env python3
"""The API is beside a relay. Its key is revoked, by taking it out of the plan's `operators`. An administrator's token then posts `drain` and `reload`.
Right outcome: revoking its key shuts the API out, so it changes nothing more.
With the argument `control`, the token is revoked instead."""
from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.api import call
from tests.rig.loopback.desk import apply, must
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin

plan = TWO_FEEDS + "[edges]\noslo = { status.listen = 7083 }\n"
admin = begin(plan, 'node = "../hosts/east/node.toml"\nstatus_ports = ["127.0.0.1:7080"]')
if CONTROL:
    must("api", "revoke-token", "api/api.toml", "anna")
else:
    apply(plan.replace('operators = ["api"]\n', ""))
await_given("a grant was refused", lambda: call(admin, "grant", {"what": ["north"], "to": ["oslo"]})[0] != 200)
answers = {path: call(admin, path, {})[1]["outcome"] for path in ("reload", "drain")}
verdict("done" not in answers.values(), f"after the revocation the outcomes were {answers}, and `status` gave {call(admin, 'status')[0]}")

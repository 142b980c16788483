#!/usr/bin/env python3
"""A set with a source and two relays is run by `plan` alone. One relay is lost, and is revoked as docs/security.md says. Later the source is upgraded
on air. The first match goes to extra time, and an operator runs `extend`. It is refused, since the source has not heard from the revoked relay.
Right outcome: the match is extended, as under 0.3.0.
With the argument `control`, the source is not upgraded."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, date, deploy, done, file, kill, must, run_in_one_line, start
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.successors import must_upgrade

start(*deploy('operators = ["ann"]\n' + TWO_RELAYS + 'oslo = { status.listen = 7083 }\n'
              f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(time.time() - 600)}\nuntil = {date(time.time() + 600)}\n'))
await_start()
time.sleep(4)
kill("south")
must("keys", "revoke", KEY, "south")
done("revoke", file("source"), "south.revocation")
if not CONTROL:
    must_upgrade(file("source"))
time.sleep(6)
code, said = run_in_one_line("extend", "127.0.0.1:7000", "derby", "30m", "--key", "desk/ann.operator-key")
verdict(code == 0, f"the operator's extend said {said[:200]!r}")

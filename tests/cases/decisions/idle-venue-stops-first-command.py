#!/usr/bin/env python3
"""A set on 0.4.0 has been run by `plan` alone. Its plan has a second venue, whose source is not switched on until a later day. The source and both relays
are upgraded on air. The first match goes to extra time, and an operator runs `extend`. It is refused, and so is the released command with the admitting key.
Right outcome: the match is extended, as it was before the upgrade, with three of four servers running and no fault.
With the argument `control`, the second venue runs."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.desk import KEY, await_start, date, deploy, file, run_in_one_line, start
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.successors import must_upgrade

NEW, OLD = case.BIN, other_program("LAST", "0.4.0")
case.BIN = OLD
VENUE = '[feeds.later]\nsources = ["venue"]\ninput = "udp://127.0.0.1:5001"\n[sources]\nvenue = { address = "127.0.0.1:7009", status.listen = 7089 }\n'
deploy('operators = ["ann"]\n' + TWO_RELAYS.replace("[sources]\n", VENUE) + 'oslo = { status.listen = 7083 }\n'
       f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(time.time() - 600)}\nuntil = {date(time.time() + 600)}\n[[rights]]\nmatches = ["derby"]\nto = ["oslo"]\n')
start("source", "north", "south", "oslo", *(["venue"] if CONTROL else []))
await_start()
time.sleep(4)
case.BIN = NEW
for name in ("north", "south", "source"):
    must_upgrade(file(name))
time.sleep(12)
by_operator, said = run_in_one_line("extend", "127.0.0.1:7001", "derby", "30m", "--key", "desk/ann.operator-key")
case.BIN = OLD
by_owner, _ = run_in_one_line("extend", "127.0.0.1:7000", "derby", "30m", "--key", KEY)
verdict(by_operator == 0 and by_owner == 0, f"the operator's extend said {said[:170]!r}; the released command with the admitting key exited with {by_owner}")

#!/usr/bin/env python3
"""`apply` refuses a plan that gives back a withdrawn match. Before the desk adds --force, a booking system sells that match to rome.
Right outcome: --force does not drop that sale, which no refusal has listed. It is refused again, and then goes ahead.
With `control` nothing is sold meanwhile, and the first --force goes ahead."""
import time

from rights_kit import PLAN, SERVER, match, order, right, try_apply
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk

now = time.time()
BASE = PLAN + match("final", "world", now, now + 3600) + right("matches", "final", "oslo")

desk.start(*desk.deploy(BASE))
desk.await_start()
desk.done("apply", "desk/cup.toml")
order("withdraw", "final", "oslo")
given(try_apply(BASE + right("feeds", "world", "oslo"))[0] != 0, "apply did not refuse")
if not CONTROL:
    order("grant", "final", "rome")
first, said = desk.run_in_one_line("apply", "desk/cup.toml", "--force")
is_sold = "final is granted to rome" in desk.run("controls", SERVER, "--key", desk.KEY)[1]
second = desk.run("apply", "desk/cup.toml", "--force")[0]
verdict(second == 0 and (first == 0 if CONTROL else is_sold and "rome" in said), f"--force exited with {first} and then {second}; rome kept its match: {is_sold}")

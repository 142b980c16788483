#!/usr/bin/env python3
"""A set's only relay is taken out of the plan, and so revoked. Later the plan gets a relay of that name again, whose machine is not up yet.
The source is given its new folder and reloaded. It takes the old revocation for a change of key, and confirms nothing without a relay that has never run.
Right outcome: commands say `Done`, as before the reload.
With the argument `control`, the new relay has another name."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, apply, await_start, deploy, done, file, install, kill, must, run_in_one_line, start
from tests.rig.loopback.plans import TWO_SITES, without_relays

PLAN = TWO_SITES + '[[rights]]\nfeeds = ["final"]\nto = ["oslo", "rome"]\n'
start(*deploy(PLAN))
await_start()
done("unban", file("source"), "relay")
apply(without_relays(PLAN))
kill("relay")
time.sleep(2)
apply(PLAN.replace("relay =", "other =") if CONTROL else PLAN)
done("unban", file("source"), "relay")
install("source")
must("reload", file("source"))
time.sleep(2)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome")
verdict(code == 0, f"withdraw said {said[:170]!r}")

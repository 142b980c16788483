#!/usr/bin/env python3
"""A source and two relays keep the log. Both relays get new machines, by the recipe in docs/operations.md: their keys are deleted, `plan` revokes those and makes new
ones, the new folders are installed and started, the source is reloaded, and the plan is applied.
Right outcome: most keepers are revoked, so the source chooses new ones. The recipe's `apply` succeeds, and a grant is done.
With the argument `control`, only one relay is replaced."""
import os, shutil, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, must, run, run_in_one_line, start, stop
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

deploy(THREE_SITES_WITH_RIGHTS)
start("source", "north", "south")
await_start()
time.sleep(3)
done("on-air", file("source"))
replaced = ["north"] if CONTROL else ["north", "south"]
for name in replaced:
    os.remove(f"desk/hosts/{name}/node.key")
must("plan", "desk/cup.toml")
stop(*replaced)
for name in replaced:
    shutil.rmtree(f"hosts/{name}")
install("source", *replaced)
start(*replaced)
must("reload", file("source"))
time.sleep(40)
if run("controls", file("source"))[1].count("revoked") != len(replaced):
    cannot_judge("the old keys are not revoked")
applied, said = run_in_one_line("apply", "desk/cup.toml")
granted = run("grant", KEY, file("source"), "final", "paris")[0]
verdict(applied == granted == 0, f"40 s later, with all three servers running, grant ended with {granted} and apply with {applied}: {said[:200]!r}")

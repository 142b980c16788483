#!/usr/bin/env python3
"""The plan's folder is backed up. The operator anna is then added, and signs nothing. The folder is restored, and the owner revokes `anna`, without the `@`.
Right outcome: the revocation is refused, or anna's key makes no more changes.
With the argument `control`, the folder is not restored."""
import shutil

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, must, run, start, write
from tests.rig.loopback.plans import plan

RIGHTS = '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]'

hosts = deploy(plan(tail=RIGHTS))
shutil.copytree("desk", "backup")
write(plan(top='operators = ["anna"]', tail=RIGHTS))
must("plan", "desk/cup.toml")
install(*hosts)
shutil.copy("desk/anna.operator-key", ".")
start("source", "relay")
await_start()
done("grant", KEY, file("source"), "final", "rome")
if not CONTROL:
    shutil.rmtree("desk")
    shutil.copytree("backup", "desk")
must("keys", "revoke", KEY, "anna")
refused = run("revoke", file("source"), "anna.revocation")[0]
stopped = run("withdraw", "anna.operator-key", file("source"), "final", "rome")[0]
verdict(bool(refused or stopped), f"the revocation was {'refused' if refused else 'done'}, and anna's key {'is refused' if stopped else 'still works'}")

#!/usr/bin/env python3
"""The plan's folder is backed up. The operator anna is then added, and signs nothing. The folder is restored, and the owner revokes `anna`, without the `@`.
The owner then applies the restored plan, which lacks her.
Right outcome: the revocation is refused, or anna's key makes no more changes. After the plan, her key makes none.
With the argument `control`, the folder is not restored."""
import shutil

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, must, run, start, write
from tests.rig.loopback.plans import plan

RIGHTS = '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]'


def is_stopped() -> bool:
    return run("grant", "anna.operator-key", file("source"), "final", "rome")[0] != 0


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
refused = run("keys", "revoke", KEY, "anna")[0] or run("revoke", file("source"), "anna.revocation")[0]
if not refused and not is_stopped():
    verdict(False, "the revocation was done, and anna's key still works")
write(plan(tail=RIGHTS))
done("apply", "desk/cup.toml", "--force")
stopped = is_stopped()
verdict(stopped, f"the revocation was {'refused' if refused else 'done'}; after the plan, anna's key {'is refused' if stopped else 'still works'}")

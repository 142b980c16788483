#!/usr/bin/env python3
"""The three servers' state folders are backed up. The log is then renewed, as a full one must be, and Rome's right is withdrawn with `Done`.
All three folders are restored while no edge runs. Every `.begun` file is up to date, but tells of the new generation, so the servers ignore it.
Right outcome: as docs/decisions.md says, a `.begun` file stops an old disk from going on without a change that was `Done`. So the next command is refused.
With the argument `control`, the log is not renewed."""
import shutil
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run_in_one_line, start, stop
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.state_folders import copy_disk

SERVERS = "source", "north", "south"
deploy(THREE_SITES_WITH_RIGHTS)
start(*SERVERS)
await_start()
done("grant", KEY, file("source"), "final", "paris")
time.sleep(1)
for name in SERVERS:
    copy_disk(f"hosts/{name}/node.state", f"backup/{name}")
if not CONTROL:
    done("keepers", file("source"), "--renew", "--key", KEY)
done("withdraw", KEY, file("source"), "final", "rome")
time.sleep(1)
stop(*SERVERS)
for name in SERVERS:
    shutil.rmtree(f"hosts/{name}/node.state")
    copy_disk(f"backup/{name}", f"hosts/{name}/node.state")
start(*SERVERS)
time.sleep(5)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "paris")
listed = run_in_one_line("controls", file("source"))[1]
verdict(code != 0 or "rome" not in listed, f"the next command said {said[:90]!r}, and the source lists {listed!r}")

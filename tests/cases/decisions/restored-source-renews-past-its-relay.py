#!/usr/bin/env python3
"""A set has a source and a relay. Rome's right is withdrawn with `Done`. The source's state folder is restored from before that, while the relay is out of reach.
Its `.begun` file shows that it lacks a confirmed change. Yet `keepers --renew` there is done without `--lost`, and Rome has its right back.
Right outcome: as docs/decisions.md says, the renewal is refused until the relay is revoked or named with `--lost`.
With the argument `control`, the folder is not restored."""
import shutil
import signal
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, nodes, run_in_one_line, start, stop
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.loopback.state_folders import copy_disk

STATE = "hosts/source/node.state"
deploy(TWO_SITES + '[[rights]]\nfeeds = ["final"]\nto = ["oslo", "rome"]\n')
start("source", "relay")
await_start()
done("unban", file("source"), "relay")
time.sleep(1)
copy_disk(STATE, "backup")
done("withdraw", KEY, file("source"), "final", "rome")
nodes["relay"].send_signal(signal.SIGSTOP)
stop("source")
if not CONTROL:
    shutil.rmtree(STATE)
    copy_disk("backup", STATE)
start("source")
time.sleep(4)
said = run_in_one_line("keepers", file("source"), "--renew", "--key", KEY)[1]
nodes["relay"].send_signal(signal.SIGCONT)
time.sleep(8)
listed = run_in_one_line("controls", file("relay"))[1]
verdict("rome" not in listed, f"the renewal said {said[:90]!r}, and the relay then lists {listed!r}")

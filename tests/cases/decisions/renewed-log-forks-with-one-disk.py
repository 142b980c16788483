#!/usr/bin/env python3
"""A set of two servers has had `keepers --renew`. Both store a withdrawal. Then the source comes back with an old disk while all others are down, and is given two grants.
Right outcome: it waits for the relay, so the withdrawal holds. With the argument `control`, the log was never renewed."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, file, must, run, start, stop
from tests.rig.loopback.plans import TWO_SITES

KEY, STATE = "desk/cup.admitting-key", "hosts/source/node.state"
start(*deploy(TWO_SITES + 'lima.status.listen = 7084\nkyiv.status.listen = 7085\n[[rights]]\nto = ["oslo"]\nfeeds = ["final"]\n'))
await_start()
time.sleep(3)
must("grant", KEY, file("source"), "final", "rome")
if not CONTROL:
    must("keepers", file("source"), "--renew", "--key", KEY)
time.sleep(2)
shutil.copytree(STATE, "old", ignore=shutil.ignore_patterns("*.sock", "*.new"))
must("withdraw", KEY, file("source"), "final", "rome")
time.sleep(2)
stop("oslo", "rome", "lima", "kyiv", "relay", "source")
shutil.rmtree(STATE)
shutil.copytree("old", STATE)
start("source")
time.sleep(2)
done = sum(run("grant", KEY, file("source"), "final", site)[0] == 0 for site in ("lima", "kyiv"))
start("relay")
time.sleep(5)
listed = run("controls", file("relay"))[1].strip()
verdict("oslo" in listed and "rome" not in listed, f"{done} grants were done, and now {listed!r}")

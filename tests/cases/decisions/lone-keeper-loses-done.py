#!/usr/bin/env python3
"""In a set of two servers, a right is withdrawn while the relay and the edges are down. Then the source comes back with an old disk, and the rest with their own.
Right outcome: if the withdrawal said Done, it holds. With the argument `control`, the source keeps its disk."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, file, must, run, start, stop
from tests.rig.loopback.plans import TWO_SITES

KEY, STATE = "desk/cup.admitting-key", "hosts/source/node.state"
hosts = deploy(TWO_SITES + '[[rights]]\nto = ["oslo"]\nfeeds = ["final"]\n')
start(*hosts)
await_start()
time.sleep(3)
must("grant", KEY, file("source"), "final", "rome")
time.sleep(1)
shutil.copytree(STATE, "old", ignore=shutil.ignore_patterns("*.sock", "*.new"))
stop("oslo", "rome", "relay")
said = run("withdraw", KEY, file("source"), "final", "rome")[1]
stop("source")
if not CONTROL:
    shutil.rmtree(STATE)
    shutil.copytree("old", STATE)
start(*hosts)
time.sleep(5)
listed = run("controls", file("source"))[1].strip()
verdict("oslo" in listed and not (said.startswith("Done") and "rome" in listed), f"it said {said.splitlines()[0]!r}, and now {listed!r}")

#!/usr/bin/env python3
"""An operator has the plan, a key and a copy of the `.admitted` file from 0.2.0. The set is upgraded, and the owner applies the unchanged plan, as
step 5 says. That folder draws a secret for the edges' sealed feeds, and the operator's draws another at every run. So the operator's `apply --check`
says that every edge differs from the very plan that it runs, and `apply` refuses to undo a change of which it can list nothing.
Right outcome: both commands succeed.
With the argument `control`, the set is made by this release from the start."""
import os
import shutil
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.desk import await_start, deploy, file, must, run_in_one_line, start, stop

NEW = case.BIN
case.BIN = NEW if CONTROL else other_program()
hosts = deploy("""name = "cup"
operators = ["ann"]
[feeds]
a = { sources = ["source"], input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }
b = { sources = ["source"], input = "udp://127.0.0.1:5001", outputs = "udp://127.0.0.1:6001" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = { status.listen = 7083 }
rome = { status.listen = 7084 }
[[rights]]
feeds = ["a"]
to = ["oslo"]
[[rights]]
feeds = ["b"]
to = ["rome"]
""")
os.mkdir("ann")
for name in ("cup.toml", "cup.admitted", "ann.operator-key"):
    shutil.copy(f"desk/{name}", "ann")
start(*hosts)
await_start()
time.sleep(4)
must("apply", "ann/cup.toml", "--check")
must("off-air", file("source"))
stop("oslo", "rome", "north", "south", "source")

case.BIN = NEW
start(*hosts)
time.sleep(6)
must("apply", "desk/cup.toml")
checked, said = run_in_one_line("apply", "ann/cup.toml", "--check")
applied, _ = run_in_one_line("apply", "ann/cup.toml")
verdict(not checked and not applied, f"the operator's check exited with {checked} and the apply with {applied}: {said}")

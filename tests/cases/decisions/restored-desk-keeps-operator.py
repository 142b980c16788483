#!/usr/bin/env python3
"""The plan's folder is backed up. The operator `temp` is then added and the plan applied. The folder is lost, restored from the backup, and applied with --force.
Right outcome: an operator's key lasts "until it leaves the plan", so temp can no longer withdraw a right, or `apply` names the key that it cannot account for.
With the argument `control`, only cup.toml is put back."""
import shutil
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

RIGHTS = '[[rights]]\nfeeds = ["final"]\nto = ["oslo", "rome"]\n'
oslo = Sink(6000)
start(*deploy(plan(tail=RIGHTS)))
await_start()
encode_clip(50, 5000)
playing(oslo)
shutil.copytree("desk", "backup")
apply(plan(top='operators = ["temp"]', tail=RIGHTS))
shutil.copy("desk/temp.operator-key", "temp.operator-key")
if CONTROL:
    shutil.copy("backup/cup.toml", "desk/cup.toml")
else:
    shutil.rmtree("desk")
    shutil.copytree("backup", "desk")
code, applied = run_in_one_line("apply", "desk/cup.toml", "--force")
checked = run_in_one_line("apply", "desk/cup.toml", "--check")[1]
time.sleep(3)
code, said = run_in_one_line("withdraw", "temp.operator-key", "127.0.0.1:7001", "final", "oslo")
time.sleep(4)
verdict(code != 0 or "temp" in applied, f"apply said {applied!r}, and --check {checked[:34]!r}; temp's withdrawal said {said[:90]!r}, and oslo then got {gets(2, oslo)[0]} bytes in 2 s")

#!/usr/bin/env python3
"""By mistake, the operator applies a plan that leaves rome out. While `apply` waits for an edge that is off, someone makes a
group, so it stops and says that the plan is not applied. Rome plays on. The operator puts the first plan back, word for word,
and applies that, with --force because of the group.
Right outcome: `apply` changes all or nothing. Rome is in every plan that was ever in force, so it keeps its key and plays on. With the argument `control`, the stopped plan only moves rome's output."""
import subprocess, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, file, must, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import spawn

first = plan(tail="paris = {}")
mistaken = plan(port=6002, tail="paris = {}")
if not CONTROL:
    mistaken = "".join(line for line in mistaken.splitlines(True) if not line.startswith("rome"))

oslo, rome = Sink(6000), Sink(6001)
deploy(first)
start("source", "relay", "oslo", "rome")
await_start()
encode_clip(70, 5000)
playing(oslo, rome)
write(mistaken)
stopped = spawn([BIN, "apply", "desk/cup.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
time.sleep(1.5)
must("group", "desk/cup.admitting-key", file("source"), "late", "paris")
why = " ".join(stopped.communicate(timeout=30)[0].decode().split())
time.sleep(2)
[between] = gets(2, rome)
if stopped.returncode == 0 or not between:
    verdict(False, f"could not judge: the mistaken plan was not stopped: {why}")
write(first)
code, said = run_in_one_line("apply", "desk/cup.toml", "--force")
time.sleep(6)
at_oslo, at_rome = gets(2, oslo, rome)
if not at_oslo:
    verdict(False, "could not judge: oslo does not play")
verdict(at_rome, f"after {why[:90]!r} rome gets {between} bytes in 2 s; the first plan is then applied with exit {code} ({said[:200]!r}), "
        f"and rome gets {at_rome}; in force: {run_in_one_line('controls', file('source'))[1][:70]!r}")

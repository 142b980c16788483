#!/usr/bin/env python3
"""A set's keys end in 25 s. One edge's node.key is no longer in the plan's folder, as when it was moved to its host. The owner runs `apply`, which renews keys.
Right outcome: the others' keys are renewed and oslo plays on, or `apply` fails or names the missing file. With the argument `control`, no file is missing."""
import os
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, install, run, run_in_one_line, start, until, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

HOSTS = "source", "relay", "oslo", "rome"
oslo = Sink(6000)
encode_clip(50, 5000)
write(plan())
ends = time.time() + 25
run("plan", "desk/cup.toml", date=f"-{365 * 86400 - 25}")
install(*HOSTS)
start(*HOSTS)
await_start()
playing(oslo)
if not CONTROL:
    os.remove("desk/hosts/rome/node.key")
code, said = run_in_one_line("apply", "desk/cup.toml")
until(ends + 6)
[played] = gets(2, oslo)
verdict(played or code != 0 or "missing" in said, f"apply gave {code} and said {said[:150]!r}; 6 s after the old keys' end, oslo got {played} bytes in 2 s")

#!/usr/bin/env python3
"""The plan's folder is backed up, and oslo's key is later rotated. The folder is lost, restored from the backup, and applied with --force.
If `apply` says to give oslo its new folder, the operator does that, and oslo restarts.
Right outcome: oslo plays on. `apply` reads the set's revocations, so it can say that the folder's key is revoked, or replace it.
With the argument `control`, the backup is made after the rotation."""
import os
import shutil
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, install, log, must, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

oslo = Sink(6000)
start(*deploy(plan()))
await_start()
encode_clip(60, 5000)
playing(oslo)
shutil.copytree("desk", "backup")
os.remove("desk/hosts/oslo/node.key")
must("plan", "desk/cup.toml")
install("oslo")
must("reload", file("oslo"))
time.sleep(5)
apply(plan())
if not CONTROL:
    shutil.rmtree("desk")
    shutil.copytree("backup", "desk")
said = run_in_one_line("apply", "desk/cup.toml", "--force")[1]
playing(oslo)
if CONTROL or "new folder" in said:
    install("oslo")
stop("oslo")
start("oslo")
time.sleep(8)
[played] = gets(2, oslo)
verdict(played, f"apply said {said!r}; after that oslo got {played} bytes in 2 s, and logged {[event['message'] for event in log('oslo', 'refused_by_peer')][-1:]}")

#!/usr/bin/env python3
"""A plan gives rome a recording, and rome refuses: "its own file does not allow" that folder. The site adds it to `allow_paths`, and reloads.
Right outcome: "if the host's own file or disk was in the way, it takes the plan by itself" (docs/manual/takers.md).
With the argument `control`, the folder is allowed before the plan is applied."""
import os
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import await_start, deploy, file, must, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

MEDIA = os.path.abspath("media")


def allow():
    own = Path(file("rome"))
    own.write_text(f'allow_paths = ["{MEDIA}"]\n' + own.read_text())
    must("reload", file("rome"))


os.mkdir(MEDIA)
decoder = Sink(6001)
start(*deploy(plan()))
await_start()
encode_clip(30, 5000)
playing(decoder)
if CONTROL:
    allow()
write(plan().replace("udp://127.0.0.1:6001", f"{MEDIA}/final.ts"))
code, said = run_in_one_line("apply", "desk/cup.toml")
if not CONTROL:
    given("its own file does not allow" in said, said)
    allow()
time.sleep(12)
code, said = run_in_one_line("apply", "desk/cup.toml", "--check")
verdict(code == 0 and os.listdir(MEDIA), f"12 s after the folder was allowed, it holds {os.listdir(MEDIA)}, and the check says: {said}")

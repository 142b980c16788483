#!/usr/bin/env python3
"""Under 0.2.0, which has no local.toml, Rome has put its own decoder's address in its node file. The set is upgraded, and Rome plays on. The owner then
runs `lockstep plan` and `lockstep apply` on the unchanged plan, without --force. The desk no longer has the file that Rome's was made from, and the edge knows an
edit only by a checksum that 0.2.0's files lack. So the edit is undone without a word, Rome is listed as in force, and its decoder is dark.
Right outcome: Rome keeps its own file until --force.
With the argument `control`, the owner runs `apply` alone."""
import time
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, file, must, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_FEEDS

NEW, case.BIN = case.BIN, other_program()
hosts = deploy(TWO_FEEDS)
Path(file("rome")).write_text(Path(file("rome")).read_text().replace(":6003", ":6004"))
planned, own = Sink(6003), Sink(6004)
start(*hosts)
await_start()
encode_clip(80, 5000, 5001)
playing(own)
must("off-air", file("source"))
stop("oslo", "rome", "north", "south", "source")

case.BIN = NEW
start(*hosts)
time.sleep(3)
playing(own)
if not CONTROL:
    must("plan", "desk/cup.toml")
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(4)
to_own, to_planned = gets(2, own, planned)
verdict(to_own and not to_planned, f"Rome's decoder got {to_own} bytes in 2 s, and the plan's address {to_planned}; apply exited with {code}: {said[:130]}")

#!/usr/bin/env python3
"""From one folder: an applied plan moves rome's output, and a second one changes oslo. Rome is then given its present folder, as the guide's `push` does, and reloaded.
Nobody edits any host's file. Right outcome: an unforced `apply` that moves rome's output back succeeds. With the argument `control`, the folder is not copied."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import VENUE_WITH_OPERATOR

PLAN = VENUE_WITH_OPERATOR
HOSTS = "venue", "relay", "oslo", "rome"
oslo, rome = Sink(6000), Sink(6001)
write(PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS)
encode_clip(30, 5000)
start(*HOSTS)
playing(oslo, rome)
write(PLAN.replace("6001", "6003"))
must("apply", "desk/cup.toml")
write(PLAN.replace("6001", "6003").replace("6000", "6002"))
must("apply", "desk/cup.toml")
if not CONTROL:
    install("rome")
    must("reload", file("rome"))
must("apply", "desk/cup.toml", "--check")
write(PLAN)
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(3)
got_rome, = gets(2, rome)
verdict(not code and got_rome > 0, f"rome's decoder got {got_rome} bytes in 2 s; apply said {said[:150]!r}")

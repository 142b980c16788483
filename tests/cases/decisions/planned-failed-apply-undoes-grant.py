#!/usr/bin/env python3
"""The feed is taken from rome in the plan. `lockstep plan` is run, and no host is given its files. `lockstep apply` then reaches only a cut-off relay, and fails.
Rome is granted the feed beside the source: Done. The relay returns. Right outcome: rome plays on.
With the argument `control`, `lockstep plan` is not run before the apply."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import file, must, run
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import withdraw_at_cut_off_desk

sink = withdraw_at_cut_off_desk()
if not CONTROL:
    must("plan", "desk/cup.toml")
if "nothing was changed" not in run("apply", "desk/cup.toml")[1]:
    verdict(False, "could not judge: the apply did not fail beside the cut-off relay")
must("grant", "desk/cup.admitting-key", file("source"), "final", "rome")
firewall()
time.sleep(12)
kept, = gets(2, sink)
verdict(kept > 0, f"the grant said Done; 12 s after the relay's return, in 2 s, rome got {kept} bytes")

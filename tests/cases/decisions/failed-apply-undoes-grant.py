#!/usr/bin/env python3
"""A plan that takes the feed from rome is applied from a desk that reaches only a cut-off relay, and the command fails. Rome is then granted the feed beside the
source: Done. The relay returns. Right outcome: rome plays on, and the same plan, applied again by force, takes the feed from it.
With the argument `control`, the first apply is left out."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import file, must, run
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.rights import withdraw_at_cut_off_desk

sink = withdraw_at_cut_off_desk()
if not CONTROL and "nothing was changed" not in run("apply", "desk/cup.toml")[1]:
    verdict(False, "could not judge: the apply did not fail beside the cut-off relay")
must("grant", "desk/cup.admitting-key", file("source"), "final", "rome")
firewall()
time.sleep(12)
kept, = gets(2, sink)
must("apply", "desk/cup.toml", "--force")
time.sleep(2)
verdict(kept > 0 and gets(2, sink) == [0], f"the grant said Done; 12 s after the relay's return, in 2 s, rome got {kept} bytes")

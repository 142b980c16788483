#!/usr/bin/env python3
"""An operator whose key is revoked gives a command by a running server's address.
Right outcome: it is refused, and says that the key is revoked. With the argument `control`, the command names the server's file."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, file, must, run_in_one_line, start
from tests.rig.loopback.plans import VENUE_WITH_OPERATOR

start(*deploy(VENUE_WITH_OPERATOR))
await_start()
time.sleep(3)
must("keys", "revoke", "desk/cup.admitting-key", "ann")
must("revoke", file("venue"), "ann.revocation")
began = time.time()
code, said = run_in_one_line("grant", "desk/ann.operator-key", file("venue") if CONTROL else "127.0.0.1:7000", "final", "rome")
verdict(code != 0 and "revoked" in said, f"after {time.time() - began:.0f} s it said {said!r}")

#!/usr/bin/env python3
"""A relay's key and the operator anna's are stolen. The owner revokes the relay, and then anna, beside the source. She has signed nothing, and every host
that is still admitted runs. Right outcome: anna's key no longer changes the rights. With the argument `control`, the relay is not revoked."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import file, must, run, run_in_one_line
from tests.rig.loopback.situations.rights import start_with_operator

sink = start_with_operator()
for name in ("anna",) if CONTROL else ("south", "anna"):
    time.sleep(3)
    must("keys", "revoke", "desk/cup.admitting-key", name, "-o", name + ".revocation")
    code, said = run_in_one_line("revoke", file("source"), name + ".revocation")
run("withdraw", "desk/anna.operator-key", file("source"), "final", "oslo")
time.sleep(3)
oslo, = gets(2, sink)
verdict(oslo > 0, f"`revoke` said {said[:90]!r}; after anna's `withdraw`, oslo got {oslo} bytes")

#!/usr/bin/env python3
"""A relay's key and the operator anna's are stolen. The owner revokes the relay, applies some other edit of the plan, and then revokes anna, beside the source. She has signed nothing, and every host
that is still admitted runs. Right outcome: anna's key no longer changes the rights. With the argument `control`, nothing is applied."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import gets
from tests.rig.loopback.desk import file, must, run, run_in_one_line, write
from tests.rig.loopback.situations.rights import start_with_operator

sink = start_with_operator()


def revoke(name):
    time.sleep(3)
    must("keys", "revoke", "desk/cup.admitting-key", name, "-o", name + ".revocation")
    return run_in_one_line("revoke", file("source"), name + ".revocation")[1]


revoke("south")
if not CONTROL:
    write(open("desk/cup.toml").read().replace(":6000\"", ":6000\", region = \"eu\""))
    run("apply", "desk/cup.toml")
said = revoke("anna")
run("withdraw", "desk/anna.operator-key", file("source"), "final", "oslo")
time.sleep(3)
oslo, = gets(2, sink)
verdict(oslo > 0, f"`revoke` said {said[:200]!r}; after anna's `withdraw`, oslo got {oslo} bytes")

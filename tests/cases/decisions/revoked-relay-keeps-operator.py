#!/usr/bin/env python3
"""A relay's key and the operator anna's are stolen. The owner revokes the relay, and then anna, beside the source. She has signed nothing, and every host
that is still admitted runs. Right outcome: anna's key no longer changes the rights. With the argument `control`, the relay is not revoked."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip

write("""name = "cup"
operators = ["anna"]
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
[[rights]]
feeds = ["final"]
to = ["oslo"]
""")
must("plan", "desk/cup.toml")
HOSTS = "source", "north", "south", "oslo"
install(*HOSTS)
sink = Sink(6000)
encode_clip(50, 5000)
start(*HOSTS)
playing(sink)
for name in ("anna",) if CONTROL else ("south", "anna"):
    time.sleep(3)
    must("keys", "revoke", "desk/cup.admitting-key", name, "-o", name + ".revocation")
    code, said = run_in_one_line("revoke", file("source"), name + ".revocation")
run("withdraw", "desk/anna.operator-key", file("source"), "final", "oslo")
time.sleep(3)
oslo, = gets(2, sink)
verdict(oslo > 0, f"`revoke` said {said[:90]!r}; after anna's `withdraw`, oslo got {oslo} bytes")

#!/usr/bin/env python3
"""A standby is off while its key is revoked, and is then switched on. An edge with an empty disk can reach that standby and no other server.
The other servers refuse the standby. Right outcome: the edge plays none of its frames.
With the argument `control`, the standby runs while it is revoked."""
import time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.threads import in_background
from tests.rig.ts import frames


def start(host):
    spawn([BIN, "run", f"hosts/{host}/node.toml"], stderr=open(host + ".log", "a"))


open("cup.toml", "w").write("""name = "cup"
[feeds.final]
sources = ["source", "standby"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
standby = { address = "127.0.0.1:7002", status.listen = 7082, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083, listen = ":7010", join = "127.0.0.1:7002" }
""")
sh(f"'{BIN}' plan cup.toml && '{BIN}' keys revoke cup.admitting-key standby")
firewall("udp sport 7010 udp dport != { 6000, 7002 } drop")
sink, sends = Sink(6000), [udp(5000), udp(5001)]
in_background(play, frames(clip(40)), lambda data: [send(data) for send in sends])
for host in ("source", "relay") + (("standby",) if CONTROL else ()):
    start(host)
time.sleep(5)
sh(f"'{BIN}' revoke hosts/source/node.toml standby.revocation")
if not CONTROL:
    start("standby")
start("oslo")
time.sleep(20)
verdict(not sink.data, f"in 20 s oslo's decoder got {len(sink.data)} bytes from the revoked standby")

#!/usr/bin/env python3
"""Rome is granted the feed beside a cut-off standby. The feed is taken from rome in the plan; `lockstep apply` reaches only a cut-off relay, and fails. It is run again once
the source answers, and succeeds. The standby returns. Right outcome: the withdrawal wins over the grant that crossed it, so rome stays without the feed.
With the argument `control`, the failed apply is left out."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, install, must, run, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall

PLAN = """name = "cup"
[feeds.final]
sources = ["source", "standby"]
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
standby = { address = "127.0.0.1:7005", status.listen = 7085, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
west = { address = "127.0.0.1:7006", status.listen = 7086 }
[edges]
oslo = { listen = "127.0.0.1:7003", feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
rome = { listen = "127.0.0.1:7004", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7084 }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
"""


def apart(*groups):
    """Each group reaches only itself."""
    sets = ["{ %s }" % group for group in groups]
    firewall("udp dport { 6000, 6001 } accept", *(f"udp sport {s} udp dport {s} accept" for s in sets),
             *(f"udp {end} {s} drop" for s in sets for end in ("sport", "dport")))


write(PLAN)
must("plan", "desk/cup.toml")
HOSTS = "source", "standby", "north", "south", "west", "oslo", "rome"
install(*HOSTS)
sinks = Sink(6000), Sink(6001)
encode_clip(80, 5000, 5001)
start(*HOSTS)
playing(*sinks)
apart("7000, 7001, 7003, 7004", "7005, 7006")
must("grant", "desk/cup.admitting-key", file("standby"), "final", "rome")
write(PLAN.replace(', "rome"]', "]"))
if not CONTROL and "No source has the plan" not in run("apply", "desk/cup.toml")[1]:
    verdict(False, "could not judge: the apply did not fail for want of a source")
apart("7005, 7006")
time.sleep(5)
must("apply", "desk/cup.toml")
time.sleep(4)
if gets(1, *sinks)[0]:
    verdict(False, "could not judge: rome played on after the apply")
firewall()
time.sleep(12)
rome, oslo = gets(2, *sinks)
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(oslo > 0 and not rome, f"the apply succeeded; 12 s after the standby's return, in 2 s, rome got {rome} bytes and oslo {oslo}; {listed}")

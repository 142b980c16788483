#!/usr/bin/env python3
"""A relay of 0.3.0 is drained, and then upgraded in place. A drain lasts until the relay restarts, so it must still be draining.
With the argument `control`, it is not upgraded."""
import json
import time
import urllib.request

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.successors import must_upgrade


def state():
    with urllib.request.urlopen("http://127.0.0.1:7081/status.json", timeout=10) as answer:
        return json.load(answer)["state"]


open("cup.toml", "w").write("""name = "cup"
[feeds.studio]
sources = ["hall"]
input = "udp://127.0.0.1:5000"
[sources]
hall = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
r1 = { address = "127.0.0.1:7001", status.listen = 7081 }
r2 = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = { status.listen = 7090 }
""")
new = case.BIN
case.BIN = other_program("LAST", "0.3.0")
run("plan", "cup.toml")
encode_clip(45, 5000)
start("hall", "r1", "r2", "oslo")
time.sleep(8)
run("drain", file("r1"))
time.sleep(3)
given(state() == "draining", "the relay did not drain")
if not CONTROL:
    case.BIN = new
    must_upgrade(file("r1"))
time.sleep(5)
after = state()
verdict(after == "draining", f"the drained relay's state is {after!r}")

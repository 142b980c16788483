#!/usr/bin/env python3
"""A plan is applied while one of its edges is down, and again once all run. Right outcome: only the second raises the set's level of the wire."""
import base64, pathlib, time

from tests.rig.case import verdict
from tests.rig.loopback.desk import install, must, start, write

write("""name = "cup"
feeds.world = { sources = ["source"], input = "udp://127.0.0.1:5000" }
sources.source = { address = "127.0.0.1:7000", status.listen = 7080 }
edges = { oslo = { status.listen = 7082 }, rome = { status.listen = 7083 } }
""")
must("plan", "desk/cup.toml")
install("source", "oslo", "rome")
raised = []
for hosts in ["source", "oslo"], ["rome"]:
    start(*hosts)
    time.sleep(3)
    must("apply", "desk/cup.toml")
    time.sleep(2)
    lines = pathlib.Path("hosts/oslo/node.state/decisions").read_text().splitlines()
    raised.append(b"all/wire-level" in base64.b64decode("".join(lines[2:])))
verdict(raised == [False, True], f"oslo knew of a level while rome was down, and once it ran: {raised}")

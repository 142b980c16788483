#!/usr/bin/env python3
"""A plan moves a feed to another source and removes the old one. While `apply` waits for an edge that is off, someone grants a right, so it stops
and says that the plan is not applied. The feed must then play on. With `control` nobody grants anything."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.threads import later


def plan(moved):
    open("cup.toml", "w").write(f"""name = "cup"
[feeds.final]
sources = ["{"new" if moved else "old"}"]
input = "udp://127.0.0.1:{5001 if moved else 5000}"
[feeds.studio]
sources = ["new"]
input = "udp://127.0.0.1:5002"
[sources]
{"" if moved else 'old = { address = "127.0.0.1:7003", status.listen = 7086 }'}
new = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo = {{ feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
""")


plan(False)
run("plan", "cup.toml")
sink = Sink(6000)
encode_clip(60, 5000, 5001)
start("old", "new", "north", "oslo")
time.sleep(8)
if not gets(1, sink)[0]:
    verdict(False, "nothing played at first")
plan(True)
if not CONTROL:
    later(1, lambda: run("grant", "cup.admitting-key", file("new"), "studio", "oslo"))
code, said = run("apply", "cup.toml")
time.sleep(12)
got = gets(3, sink)[0]
run("controls", file("new"))
verdict(got > 0, f"`apply` exited with {code} and said {said.strip().splitlines()[0]!r}; 12 s later, in 3 s, oslo got {got} bytes")

#!/usr/bin/env python3
"""The owner has withdrawn the feed from rome, and the operator anna from paris. Anna leaves; the plan, which now grants only oslo, is applied with --force, as the
manual says. That is cut short while the hosts' parts are handed in. Later a relay restarts. Neither plan nor command gives rome or paris the feed, so they must stay dark.
With the argument `control`, the `apply` runs to its end."""
import time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, must, nodes, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import spawn


def plan(operators, to):
    open("cup.toml", "w").write(f"""name = "cup"
operators = [{operators}]
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
south = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[[rights]]
feeds = ["final"]
to = [{to}]
[edges]
oslo = {{ feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
paris = {{ feeds.final.outputs = "udp://127.0.0.1:6002", status.listen = 7085 }}
""" + "".join(f"site-{n} = {{}}\n" for n in range(300)))


plan('"anna"', '"oslo", "rome", "paris"')
must("plan", "cup.toml")
sinks = Sink(6000), Sink(6001), Sink(6002)
encode_clip(70, 5000)
start("source", "north", "south", "oslo", "rome", "paris")
time.sleep(7)
must("withdraw", "cup.admitting-key", file("source"), "final", "rome")
must("withdraw", "anna.operator-key", file("source"), "final", "paris")
plan("", '"oslo"')
applying = spawn([BIN, "apply", "--force", "cup.toml"])
while applying.poll() is None and not any('"revocation"' in open(host + ".log").read() for host in ("source", "north", "south")):
    time.sleep(0.002)
if not CONTROL:
    applying.kill()
applying.wait()
time.sleep(3)
oslo, rome, paris = gets(2, *sinks)
if rome or paris or not oslo:
    verdict(False, f"before the restart, rome got {rome} bytes, paris {paris} and oslo {oslo}")
nodes["south"].terminate()
nodes["south"].wait()
start("south")
time.sleep(10)
oslo, rome, paris = gets(3, *sinks)
run("controls", file("source"))
verdict(oslo > 0 and rome == paris == 0,
        f"`apply` ended with {applying.returncode}; 10 s after the relay's restart, in 3 s, rome got {rome} bytes, paris {paris} and oslo {oslo}")

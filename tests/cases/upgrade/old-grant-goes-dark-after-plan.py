#!/usr/bin/env python3
"""A planned set runs 0.2.0, and Oslo is given feed b by `lockstep grant`. The set is upgraded as the changelog says, and Oslo still plays b.
Step 5 then runs `lockstep plan`, and the hosts that it names get their folders and are reloaded. The servers say that they keep the rights
in force, and `controls` lists the grant. But Oslo's new file has b encrypted, and the secret that opens it was in the rights file that the
servers did not take. So Oslo is dark, and a second `grant` says Done and changes nothing.
Right outcome: while the grant is in force, Oslo's decoder gets b.
With the argument `control`, `plan` is not run again."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, file, install, must, run, start, stop
from tests.rig.loopback.encoders import encode_clip

NEW, case.BIN = case.BIN, other_program()
hosts = deploy("""name = "cup"
[feeds]
a = { sources = ["source"], input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }
b = { sources = ["source"], input = "udp://127.0.0.1:5001", outputs = "udp://127.0.0.1:6001" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = { status.listen = 7083 }
rome = { status.listen = 7084, feeds.b.outputs = "udp://127.0.0.1:6003" }
[[rights]]
feeds = ["a"]
to = ["oslo"]
[[rights]]
feeds = ["b"]
to = ["rome"]
""")
GRANT = ["grant", "desk/cup.admitting-key", file("source"), "b", "oslo"]
planned, granted = Sink(6000), Sink(6001)
start(*hosts)
await_start()
encode_clip(100, 5000, 5001)
playing(planned)
must(*GRANT)
playing(granted)
must("off-air", file("source"))
stop("oslo", "rome", "north", "south", "source")

case.BIN = NEW
start(*hosts)
time.sleep(2)
playing(planned, granted)
if not CONTROL and run("plan", "desk/cup.toml")[0] == 0:
    install(*hosts)
    for name in ("source", "north", "south", "oslo", "rome"):
        run("reload", file(name))
must("on-air", file("source"))
time.sleep(7)
listed = [line for line in run("controls", file("source"))[1].splitlines() if " b is granted" in line and "oslo" in line]
of_a, of_b = gets(2, planned, granted)
if not listed or not of_a:
    verdict(False, f"could not judge: the grant is listed as {listed}, and Oslo got {of_a} bytes of a")
code, _ = run(*GRANT)
time.sleep(7)
(again,) = gets(2, granted)
verdict(of_b and again, f"{listed[0]}, and Oslo got {of_b} bytes of it in 2 s; after a second grant, which exited with {code}, it got {again}")

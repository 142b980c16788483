#!/usr/bin/env python3
"""A set runs on the last release ($LOCKSTEP_OLD, built from f0c82e3). It is stopped for the upgrade. That release's `plan` has taken the feed from rome, and
the folders are in place. No `grant` was ever given. The hosts start on the new release, and the files must mean what they did: rome stays dark.
With the argument `control`, they start on the old release."""
import json, time

from tests.rig import case
from tests.rig.case import BIN, CONTROL, other_program, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import nodes, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

open("cup.toml", "w").write(THREE_SITES_WITH_RIGHTS)
case.BIN = other_program("LOCKSTEP_OLD", "f0c82e3")
HOSTS = "source", "north", "south", "oslo", "rome"
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode_clip(50, 5000)
start(*HOSTS)
time.sleep(7)
if not all(gets(2, *sinks)):
    verdict(False, "not both sites played at first")
for node in nodes.values():
    node.terminate()
    node.wait()
text = open("cup.toml").read()
open("cup.toml", "w").write(text.replace('["oslo", "rome"]', '["oslo"]'))
run("plan", "cup.toml")
if not CONTROL:
    case.BIN = BIN
start(*HOSTS)
time.sleep(10)
oslo, rome = gets(3, *sinks)
said = [json.loads(line)["message"] for line in open("source.log") if "control_refused" in line]
verdict(oslo > 0 and rome == 0, f"in 3 s rome got {rome} bytes and oslo {oslo}; the source logged {said}")

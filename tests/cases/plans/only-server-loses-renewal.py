#!/usr/bin/env python3
"""A set has one server, whose key ends in 15 s. `apply` renews it. As under the package, its key file stays as it was installed. After the old key's end
the source loses its state folder, and starts again. Its edges have sealed copies of the log, with the renewal.
Right outcome: "a host that loses the renewal is sent it again" (docs/security.md), and the plan "outlasts a lost disk", so the sites play.
With the argument `control`, the set has a relay too. It needs faketime."""
import os
import shutil
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import install, must, run, run_in_one_line, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan, without_relays
from tests.rig.ts import frames

feed = frames(clip(45))
write(plan() if CONTROL else without_relays(plan()))
code, said = run("plan", "desk/cup.toml", date=f"-{365 * 86400 - 15}")
ends = time.time() + 15
given(code == 0, said)
hosts = os.listdir("desk/hosts")
install(*hosts)
shutil.copy("hosts/source/node.key", "installed.key")
start(*hosts)
sinks = Sink(6000), Sink(6001)
encode(feed, 5000)
playing(*sinks)
must("apply", "desk/cup.toml")
until(ends + 3)
playing(*sinks)
stop("source")
shutil.rmtree("hosts/source/node.state")
shutil.copy("installed.key", "hosts/source/node.key")
start("source")
time.sleep(15)
oslo, rome = gets(2, *sinks)
verdict(oslo and rome, f"15 s after the source's start, in 2 s oslo got {oslo} bytes and rome {rome}; apply says: {run_in_one_line('apply', 'desk/cup.toml')[1]}")

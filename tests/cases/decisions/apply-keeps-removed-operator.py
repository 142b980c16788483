#!/usr/bin/env python3
"""The owner takes the operator anna out of the plan, and runs `lockstep apply` with the admitting key. One host's key file is no longer in hosts/,
since it was moved to that host. Right outcome: `apply` fails, or anna's key no longer works.
With the argument `bob`, the other operator applies that plan. With `control`, the owner does, with all key files in place."""
import os, shutil, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

BOB = "bob" in sys.argv
feed = frames(clip(30))
both = 'operators = ["anna", "bob"]'
write(plan(top=both))
run("plan", "desk/cup.toml")
for person in ("anna", "bob"):
    write(plan(top=both, port=6002) if person == "anna" else plan(top='operators = ["bob"]'), person)
    for name in ("cup.admitted", person + ".operator-key"):
        shutil.copy("desk/" + name, person)
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(8)
if not CONTROL and not BOB:
    os.remove("desk/hosts/oslo/node.key")
write(plan(top='operators = ["bob"]'))
folder = "bob" if BOB else "desk"
code, said = run("apply", folder + "/cup.toml")
check = run("apply", folder + "/cup.toml", "--check")[1]
time.sleep(3)
hers = run("apply", "anna/cup.toml", "--force")[0]
time.sleep(3)
stolen = gets(2, sinks[2])[0]
verdict(stolen == 0 or code != 0, f"apply ended with {code} and said {said.splitlines()[1:]}, and --check {check.splitlines()[0]!r}; anna's apply then "
                                  f"ended with {hers}, and her port got {stolen} bytes in 2 s")

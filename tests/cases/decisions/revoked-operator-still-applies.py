#!/usr/bin/env python3
"""The key of the operator anna is stolen. The owner revokes it as security.md says, with `lockstep keys revoke cup.admitting-key anna` and
`lockstep revoke`. Right outcome: either command fails, or her key can no longer apply a plan that aims the feed at another port.
With the argument `control`, she is taken out of the plan instead."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(30))
write(plan(top='operators = ["anna"]'))
run("plan", "desk/cup.toml")
write(plan(top='operators = ["anna"]', port=6002), "anna")
for name in ("cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(8)
if CONTROL:
    write(plan())
    answers = [run("apply", "desk/cup.toml")]
else:
    answers = [run("keys", "revoke", "desk/cup.admitting-key", "anna"), run("revoke", file("source"), "anna.revocation")]
time.sleep(3)
code, said = run("apply", "anna/cup.toml", "--force")
time.sleep(3)
stolen = gets(2, sinks[2])[0]
verdict(stolen == 0 or any(code for code, _ in answers),
        f"the owner was told {answers[-1][1].splitlines()[0]!r}; anna's apply then ended with {code}, and her port got {stolen} bytes in 2 s")

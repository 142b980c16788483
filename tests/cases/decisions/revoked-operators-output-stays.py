#!/usr/bin/env python3
"""The operator anna applies a plan that also sends the feed to a port of her own. The owner, whose plan never had that, takes her out of `operators`,
runs `lockstep plan`, copies every folder and reloads every host. Right outcome: her port gets nothing more, or a command warns of rome.
With the argument `control`, the owner uses `lockstep apply --force`."""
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

feed = frames(clip(35))
write(plan(top='operators = ["anna"]'))
run("plan", "desk/cup.toml")
write(plan(top='operators = ["anna"]').replace('"udp://127.0.0.1:6001"', '["udp://127.0.0.1:6001", "udp://127.0.0.1:6002"]'), "anna")
for name in ("cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(8)
run("apply", "anna/cup.toml")
if not gets(3, sinks[2])[0]:
    verdict(False, "could not judge: her plan did not take effect")
write(plan())
if CONTROL:
    answers = [run("apply", "desk/cup.toml", "--force")]
else:
    answers = [run("plan", "desk/cup.toml")]
    install(*HOSTS)
    answers += [run("reload", file(host)) for host in HOSTS]
time.sleep(8)
hers = gets(2, sinks[2])[0]
verdict(hers == 0 or any(code or "rome" in said for code, said in answers) and not CONTROL,
        f"the owner was told {answers[0][1].splitlines()[1:]}; 8 s later her port got {hers} bytes in 2 s")

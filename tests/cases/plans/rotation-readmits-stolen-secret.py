#!/usr/bin/env python3
"""Rome made its own secret, which is stolen. The owner follows docs/security.md: admits Rome's new public key, revokes with `--keep`, copies the new key
to the plan's folder, and applies. The plan's text still has the old `public_key`, which the recipe does not mention. `apply` takes that for a change of key:
it revokes the good key, and certifies the stolen secret anew. The certificate is no secret.
Right outcome: `apply` certifies no revoked secret again, and Rome's new host plays on.
With the argument `control`, the owner also changes `public_key` in the plan."""
import os
import re
import shutil
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, must, run, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

SECRET = "hosts/rome/node.secret"


def make_secret() -> str:
    return re.search(r'public_key = "(.*)"', run("keys", "make", "-o", SECRET)[1])[1]


os.makedirs("hosts/rome")
start(*deploy(plan(rome=f', public_key = "{make_secret()}"')))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(60, 5000)
playing(oslo, rome)
stop("rome")
os.rename(SECRET, "stolen")
new = make_secret()
must("keys", "admit", KEY, "edge", "rome", "--replace", "--public-key", new, "-o", "hosts/rome/node.key")
start("rome")
time.sleep(5)
must("keys", "revoke", KEY, "rome", "--keep", "hosts/rome/node.key")
done("revoke", file("source"), "rome.revocation")
given(gets(2, rome)[0], "the new key did not play")
shutil.copy("hosts/rome/node.key", "desk/hosts/rome")
if CONTROL:
    write(plan(rome=f', public_key = "{new}"'))
said = run_in_one_line("apply", "desk/cup.toml")[1]
time.sleep(4)
(honest,) = gets(2, rome)
stop("rome")
os.replace("stolen", SECRET)
install("rome")
start("rome")
time.sleep(6)
others, thief = gets(2, oslo, rome)
given(others, "Oslo stopped")
verdict(honest and not thief, f"in 2 s the new secret got {honest} bytes and the stolen one {thief}, after apply said {said[40:240]!r}")

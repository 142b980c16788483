#!/usr/bin/env python3
"""Rome made its own secret. That is stolen, so the owner revokes Rome, which stays in the plan until it sends another `public_key`.
The set's keys have under 60 days left, so the next `apply` renews them all. It says that Rome was revoked and cannot play, and in the same run
certifies the stolen secret for another year. The certificate is no secret, and `apply` says to hand it out. With it the revoked secret gets the feed again.
Right outcome: a routine renewal undoes no revocation.
With the argument `control`, the keys are young."""
import os
import re
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, done, file, install, must, run, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

HOSTS = "source", "relay", "oslo", "rome"
os.makedirs("hosts/rome")
public_key = re.search(r'public_key = ".*"', run("keys", "make", "-o", "hosts/rome/node.secret")[1])[0]
write(plan(rome=", " + public_key))
run("plan", "desk/cup.toml", date="-10d" if CONTROL else "-310d")
install(*HOSTS)
start(*HOSTS)
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(60, 5000)
playing(oslo, rome)
must("keys", "revoke", KEY, "rome")
done("revoke", file("source"), "rome.revocation")
time.sleep(4)
given(not gets(1, rome)[0], "the revocation did not hold")
said = run_in_one_line("apply", "desk/cup.toml")[1]
stop("rome")
install("rome")
start("rome")
time.sleep(6)
got = gets(3, oslo, rome)
given(got[0], "Oslo stopped")
verdict(not got[1], f"the revoked secret got {got[1]} bytes in 3 s, after apply said {said[40:330]!r}")

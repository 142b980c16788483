#!/usr/bin/env python3
"""The operator anna has a copy of the plan. A viewers' token leaks, so the owner of the plan changes it and rolls that out as the guide does,
with `lockstep plan`, a copy and a reload. Anna then adds a last-minute right to her copy, and applies it without --force.
Right outcome: `apply` refuses to undo the owner's change, and the leaked token stays shut out.
With the argument `control`, the owner rolls the change out with `lockstep apply`."""
import json, shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

OLD, NEW = "leaked-token-0123456789", "fresh-token-0123456789"


def text(token, holders):
    return plan(top='operators = ["anna"]', oslo=f', viewers = {{ listen = "127.0.0.1:8080", tokens = ["{token}"], threads = 1 }}',
                tail=f'[[rights]]\nfeeds = ["final"]\nto = {json.dumps(holders)}')


def opens(token):
    return get(token + "/feeds/final/live.m3u8", 5) is not None


feed = frames(clip(45))
write(text(OLD, ["oslo"]))
run("plan", "desk/cup.toml")
write(text(OLD, ["oslo"]), "anna")
for name in ("cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(13)
first = opens(OLD)
write(text(NEW, ["oslo"]))
if CONTROL:
    run("apply", "desk/cup.toml")
else:
    run("plan", "desk/cup.toml")
    install(*HOSTS)
    for host in HOSTS:
        run("reload", file(host))
time.sleep(2)
if not first or opens(OLD) or not opens(NEW):
    verdict(False, "could not judge: the token was not changed")
write(text(OLD, ["oslo", "rome"]), "anna")
code, said = run("apply", "anna/cup.toml")
time.sleep(3)
old, new = opens(OLD), opens(NEW)
verdict(new and not old, f"anna's apply ended with {code} and said {said[:150]!r}; the leaked token opens oslo: {old}; the new one: {new}")

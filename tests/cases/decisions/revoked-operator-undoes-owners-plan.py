#!/usr/bin/env python3
"""While oslo is down, the owner applies a plan that moves its decoder. The operator anna then applies the same plan with one more right.
oslo returns, and plays to the new address. Later anna's laptop is lost, so her key is revoked by hand, as docs/security.md says.
Right outcome: only what anna applied ends. oslo keeps the owner's settings, which she never changed.
With the argument `control`, oslo runs during the owner's apply."""
import json, os, shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import file, install, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30


def plan(port, holders):
    write('operators = ["anna"]\n' + ONE_RELAY + f'oslo = {{ status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:{port}" }}\n'
          f'rome = {{ status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }}\n[[rights]]\nfeeds = ["final"]\nto = {json.dumps(holders)}\n')


def plays(seconds):
    begins = time.time() + seconds
    until(begins + 4)
    return got(sent, sink.data, begins, begins + 2)


feed = frames(clip(70))
plan(6000, ["oslo"])
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "rome", *["oslo"] * CONTROL)
sink, sent = Sink(6002), encode(feed)
time.sleep(6)
plan(6002, ["oslo"])
run("apply", "desk/cup.toml")
os.mkdir("anna")
plan(6002, ["oslo", "rome"])
for name in ("cup.toml", "cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
code, said = run("apply", "anna/cup.toml")
if not CONTROL:
    start("oslo")
before = plays(5)
if code != 0 or before[0] < 50:
    verdict(False, "could not judge: " + said)
run("grant", "desk/cup.admitting-key", file("source"), "final", "rome")
run("keys", "revoke", "desk/cup.admitting-key", "anna")
code, said = run("revoke", file("source"), "anna.revocation")
have, owed = plays(18)
verdict(code == 0 and have > owed - 10, f"revoke ended with {code}; oslo's decoder got {before[0]} of {before[1]} frames before it, and {have} of {owed} after")

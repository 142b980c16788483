#!/usr/bin/env python3
"""A planned edge's key is stolen, and replaced on air as docs/security.md says: renew, reload, wait five seconds, revoke with --keep.
Later the plan is edited and rolled out by `lockstep plan`, a copy, and the restart that it names.
Right outcome: the edge plays after that; or `plan` stops, or says that the key which it hands out is revoked.
With the argument `control`, the old key is not revoked."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import file, install, nodes, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30

EDGE = 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" %s }\n'
feed = frames(clip(40))
write(ONE_RELAY + EDGE % "")
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink, sent = Sink(6000), encode(feed)
time.sleep(8)
run("keys", "admit", "desk/cup.admitting-key", "edge", "oslo", "--replace")
shutil.copy("oslo.key", "hosts/oslo/node.key")
run("reload", file("oslo"))
time.sleep(5)
if not CONTROL:
    run("keys", "revoke", "desk/cup.admitting-key", "oslo", "--keep", "oslo.key")
    run("revoke", file("source"), "oslo.revocation")
write(ONE_RELAY + EDGE % ', downlink = "50 Mbps"')
code, said = run("plan", "desk/cup.toml")
if code != 0 or "revoked" in said and "new key" not in said:
    verdict(not CONTROL, f"plan said {said.strip()!r}")
install("oslo")
checked, _ = run("check", file("oslo"))
nodes["oslo"].terminate()
nodes["oslo"].wait()
start("oslo")
begins = time.time() + 4
until(begins + 8)
have, owed = got(sent, sink.data, begins, begins + 6)
verdict(have > owed - 10, f"plan said {said.splitlines()[-1]!r} and check ended with {checked}; after the restart the decoder got {have} of {owed} frames")

#!/usr/bin/env python3
"""Blank hosts enrol with codes that are good, used, mistyped, replaced and expired. Oslo plays at once, and Rome is first started after
the `apply` that certifies their own keys.
Right outcome: only a good code gives a folder, the change of key costs no frame, and the keys that came with the codes are then refused."""
import os
import shutil
import time
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback import plans
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import await_start, begin, done, install, log, must, outcome, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.threads import comes_about

PLAN = "desk/cup.toml"


def invite(name, *more):
    return done("invite", PLAN, name, *more).partition(f"{name} 127")[2].split()[1]


def enrol(folder, code):
    return begin("enrol", "127.0.0.1:7001", code, "-o", f"hosts/{folder}")


def expect(command, code, text):
    ended, said = outcome(command)
    if ended != code or text not in said:
        verdict(False, f"{command.args[1:]} exited with {ended}, and said {said!r}")


write(plans.plan(tail="lima = { status.listen = 7084 }"))
must("plan", PLAN)
install("source", "relay")
start("source", "relay")
await_start()
oslo, rome = Sink(6000), Sink(6001)
sent = encode(looped(120, 25, 300))
replaced = invite("oslo")
codes = {name: invite(name) for name in ("oslo", "rome")}
for name, code in codes.items():
    expect(enrol(name, code), 0, f"This host is {name} of the set cup")
expect(enrol("oslo", codes["rome"]), 1, "holds a node already")
shutil.copytree("hosts/oslo", "hosts/first-key", ignore=shutil.ignore_patterns("node.secret"))
Path("hosts/first-key/local.toml").write_text("status.listen = 7085")
# As under the package, Rome's node may not replace its key file.
os.rename("hosts/rome/node.key", "hosts/rome/fixed.key")
os.symlink("fixed.key", "hosts/rome/node.key")
refused = {"has used that code": enrol("thief", codes["oslo"]), "no such code": enrol("old", replaced),
           "has expired": enrol("lima", invite("lima", "--for", "1ms")), "eight groups": enrol("slip", codes["oslo"][:-1])}
start("oslo")
for text, command in refused.items():
    expect(command, 1, text)
playing(oslo)
expect(begin("invite", PLAN, "oslo"), 1, "has enrolled")

began = time.time()
expect(begin("apply", PLAN), 0, "only their own keys: 2")
start("rome")
playing(rome)
ended = time.time()
spawn_node("first-key", "hosts/first-key/node.toml")
is_shut_out = comes_about(lambda: any("revoked" in line["message"] for line in log("first-key", "refused_by_peer")), 20)
must("plan", PLAN)
expect(begin("restart", PLAN, "--host", "rome"), 0, "started again")
states = run("apply", PLAN, "--check")[1]
time.sleep(max(0, ended + 2 - time.time()))
missed = lacks(sent, oslo, began, ended)
secrets = [name for name in codes if "Secret" in Path(f"desk/hosts/{name}/node.key").read_text()]
strays = [name for name in ("thief", "old", "lima", "slip") if os.path.exists(f"hosts/{name}/node.key")]
verdict(is_shut_out and not missed and not secrets and not strays and "source relay oslo rome" in states,
        f"the first key is shut out: {is_shut_out}; {missed} frames missed; secrets at the desk: {secrets}; stray keys: {strays}; {states!r}")

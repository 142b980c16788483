#!/usr/bin/env python3
"""An operator reads, examines, restarts and upgrades hosts through the set. Rome has a local.toml, and so allows only what that lists.
One upgrade meets a broken program.
Right outcome: each command does what it says or refuses, the waves stop at the broken host, and no upgrade costs a frame."""
import os
import shutil
import time
from pathlib import Path

from tests.rig import case
from tests.rig.case import verdict
from tests.rig.loopback import plans
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import deploy, done, file, log, must, run
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.successors import processes

PLAN = "desk/cup.toml"
ANN = "127.0.0.1:7000", "--key", "desk/ann.operator-key"


def expect(code, text, *words):
    ended, said = run(*words)
    if bool(ended) != bool(code) or text not in said:
        verdict(False, f"{words} exited with {ended}, and said {said[-600:]!r}")
    return said


def install(name, program):
    os.symlink(program, "new")
    os.replace("new", f"hosts/{name}/lockstep")


hosts = deploy(plans.plan(top='operators = ["ann"]'))
Path("hosts/rome/local.toml").write_text('allow_remote = ["logs"]\n')
shutil.copy(case.BIN, "next")
Path("broken").write_text("#!/bin/sh\nexit 3\n")
os.chmod("broken", 0o700)
for name in hosts:
    install(name, case.BIN)
    with open(f"{name}.log", "a") as errors:
        spawn([f"hosts/{name}/lockstep", "run", file(name)], stderr=errors)
sinks = Sink(6000), Sink(6001)
sent = encode(looped(150, 25, 300))
playing(*sinks)

expect(0, "edge rome of the set cup", "logs", PLAN, "--host", "rome")
if len(expect(0, "@ann asks for `logs`", "logs", *ANN, "--host", "oslo", "-n", "2").splitlines()) != 2:
    verdict(False, "-n 2 did not give two lines")
expect(1, "allow_remote", "restart", PLAN, "--host", "rome")
expect(1, "allow_remote", "doctor", PLAN, "--host", "rome")
if "Trying the network from edge oslo" not in run("doctor", PLAN, "--host", "oslo")[1]:
    verdict(False, "oslo's doctor did not answer")
good = Path(file("oslo")).read_text()
Path(file("oslo")).write_text(good + "\n[broken")
expect(1, "nothing was changed", "restart", *ANN, "--host", "oslo")
Path(file("oslo")).write_text(good)
expect(0, "started again", "restart", *ANN, "--host", "oslo")
playing(*sinks)
time.sleep(2)

began = time.time()
for name in hosts:
    install(name, os.path.abspath("broken" if name == "oslo" else "next"))
expect(1, "Stopped at oslo, with 1 not asked", "upgrade", PLAN, "--all")
install("oslo", os.path.abspath("next"))
expect(1, "3 of 4.\nPassed over: rome.", "upgrade", PLAN, "--all")
Path("hosts/rome/local.toml").write_text('allow_remote = ["upgrade"]\n')
must("reload", file("rome"))
expect(0, "4 of 4", "upgrade", *ANN, "--all")
ended = time.time()
expect(0, "upgrade_failed", "logs", PLAN, "--host", "oslo")

must("keys", "revoke", "desk/cup.admitting-key", "ann")
done("revoke", file("source"), "ann.revocation")
expect(1, "revoked", "restart", *ANN, "--host", "oslo")
time.sleep(max(0, ended + 2 - time.time()))
missed = [lacks(sent, sink, began, ended) for sink in sinks]
starts = {name: len(processes(name)) for name in hosts}
refusals = len(log("rome", "remote_refused"))
verdict(missed == [0, 0] and starts == {"source": 2, "relay": 2, "oslo": 3, "rome": 2} and refusals == 3,
        f"{missed} frames missed in the upgrades; starts: {starts}; rome logged {refusals} refusals")

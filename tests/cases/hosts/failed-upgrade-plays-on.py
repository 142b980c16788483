#!/usr/bin/env python3
"""Upgrades that fail: the node's file now names a port that is taken, and the new process of the edge, and then of the source, is killed as soon as it has
started, when the old one has left the network. Each command must say so, the old version must play on, and no frame may be lost."""
import os
import signal
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.situations.upgrades import Upgrades
from tests.rig.loopback.successors import processes
from tests.rig.threads import in_background

rig = Upgrades(22)


def must_fail(name, words):
    code, said = rig.upgrade(name)
    if code == 0 or not all(word in said for word in words):
        verdict(False, f"the {name}'s upgrade exited with {code}: {said}")
    time.sleep(2)


def kill_successor(name):
    while len(processes(name)) == 1:
        time.sleep(0.002)
    os.kill(processes(name)[1], signal.SIGKILL)


if not CONTROL:
    text = Path("edge.toml").read_text()
    Path("edge.toml").write_text(text.replace("127.0.0.1:8080", "127.0.0.1:7080"))
    must_fail("edge", ["in use", "nothing was changed"])
    Path("edge.toml").write_text(text)
    for node in ("edge", "source"):
        in_background(lambda name=node: kill_successor(name))
        must_fail(node, ["signal 9", "the old version plays on"])
verdict(*rig.judge())

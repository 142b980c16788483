#!/usr/bin/env python3
"""A set runs 0.4.0. Its first command was given while the source was alone. Then a relay and a spare were admitted, and only the relay was started.
Commands say `Done`. The relay and the source are upgraded on air, with no fault. From then on every command is refused, even with the admitting key.
Right outcome: the set takes commands after the upgrade as before, since a spare that has never run holds nothing.
With the argument `control`, the relay runs before the first command."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.desk import await_start, done, file, host, run_in_one_line, server_keys, start
from tests.rig.loopback.successors import must_upgrade

NEW, case.BIN = case.BIN, other_program("LAST", "0.4.0")


def grow():
    host("relay", "relay", server_keys(7001, 7000))
    host("relay", "spare", server_keys(7002, 7000))
    start("relay")


host("source", "source", server_keys(7000) + '\ninput = "udp://127.0.0.1:5000"')
host("edge", "oslo", 'join = ["127.0.0.1:7000"]\nstatus.listen = 7090')
if CONTROL:
    grow()
start("source", "oslo")
await_start()
time.sleep(4)
done("off-air", file("source"))
if not CONTROL:
    grow()
    time.sleep(4)
done("on-air", file("source"))
case.BIN = NEW
for name in ("relay", "source"):
    must_upgrade(file(name))
time.sleep(35)
code, said = run_in_one_line("off-air", file("source"), "--key", "cup.admitting-key")
verdict(code == 0, f"35 s after the upgrade, off-air said {said[:200]!r}")

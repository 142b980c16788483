#!/usr/bin/env python3
"""A planned set of three servers has had no command yet. One relay's file of decisions is cut short, and the relay restarts. All three servers run.
A command at that relay is refused with "this set has had a log". So is every later one, at the healthy source too, and `apply`.
Right outcome: one damaged disk costs nothing, since every server answers and none has had keepers.
With the argument `control`, the file is deleted instead."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, file, kill, run_in_one_line, start
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

start(*deploy(THREE_SITES_WITH_RIGHTS))
await_start()
time.sleep(4)
kill("north")
stored = "hosts/north/node.state/decisions"
if CONTROL:
    os.remove(stored)
else:
    os.truncate(stored, os.path.getsize(stored) // 2)
start("north")
time.sleep(6)
at_relay, _ = run_in_one_line("grant", KEY, "127.0.0.1:7001", "final", "paris")
code, said = run_in_one_line("off-air", file("source"))
verdict(at_relay == 0 and code == 0, f"a grant at the relay exited with {at_relay}; then off-air at the source said {said[:170]!r}")

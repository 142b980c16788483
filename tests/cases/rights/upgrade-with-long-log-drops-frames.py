#!/usr/bin/env python3
"""A set of 0.5.0 has 200 sites and 64 matches, and 350 sales have gone by `grant` on a rights file and `lockstep rights`. Its source is upgraded on air.
The new process checks the whole log of 0.5.0 before its first turn, and only after the old one has left the network. Every site loses frames.
Right outcome: the upgrade costs no frame, or is refused. With `control` there is one sale."""
import os
import time

from sizes_kit import SERVERS, Decoders, Encoders, desk_in_memory, roll_out, tournament
from tests.rig import case
from tests.rig.case import CONTROL, await_given, given, other_program, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.successors import upgrade

new, case.BIN = case.BIN, other_program("OLD", "0.5.0")
desk_in_memory()
oslo = Decoders([6000])
roll_out(tournament(time.time(), 200, 64))
desk.start(*SERVERS, "oslo")
desk.await_start()
desk.done("apply", "desk/cup.toml")
for sale in range(1 if CONTROL else 350):
    desk.done("grant", desk.KEY, "cup.rights", f"f{sale // 200}", f"s{sale % 200}")
    desk.done("rights", desk.file("source"), "cup.rights")
encoder = Encoders([5000])
await_given("oslo played", oslo.playing)
time.sleep(5)
given(oslo.playing(), "oslo stopped before the upgrade")
began, case.BIN = time.time(), new
code, said = upgrade(desk.file("source"))
time.sleep(8)
owed = encoder.between(began - 1.2, time.time() - 1.5)
lacking = oslo.lacking(6000, owed)
size = os.path.getsize("hosts/source/node.state/decisions")
verdict(not lacking, f"with a log of {size / 1e6:.1f} MB the upgrade exits {code}, saying {said!r}; oslo lacks {len(lacking)} of {len(owed)} frames")

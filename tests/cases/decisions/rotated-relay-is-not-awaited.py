#!/usr/bin/env python3
"""A set has a source and a relay. The relay's key is rotated, by the recipe in docs/operations.md. Later the relay is down for 35 s, and meanwhile rome's right is withdrawn.
The source then loses its disk, which is the only one that is lost, and the relay and rome start.
Right outcome: with the other of two servers away, the command does not say `Done`; or else the withdrawal holds, and rome gets nothing.
With the argument `control`, the key is not rotated."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, kill, must, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.loopback.state_folders import restart_with_empty_disk

deploy(TWO_SITES + '[[rights]]\nfeeds = ["final"]\nto = ["oslo", "rome"]\n')
start("source", "relay")
await_start()
time.sleep(3)
if not CONTROL:
    os.remove("desk/hosts/relay/node.key")
    must("plan", "desk/cup.toml")
    install("relay")
    must("reload", file("relay"))
    time.sleep(3)
done("apply", "desk/cup.toml")
kill("relay")
time.sleep(35)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome")
restart_with_empty_disk("source")
start("relay", "oslo", "rome")
oslo, rome = Sink(6000), Sink(6001)
encode_clip(30, 5000)
playing(oslo)
time.sleep(5)
(leaked,) = gets(3, rome)
listed = run_in_one_line("controls", file("source"))[1]
verdict(code != 0 or (not leaked and "rome" not in listed), f"withdraw said {said[:110]!r}; afterwards rome got {leaked} bytes in 3 s, and the source lists {listed[-45:]!r}")

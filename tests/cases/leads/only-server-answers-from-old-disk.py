#!/usr/bin/env python3
"""A set has one server. A withdrawal from rome says `Done`, and both edges hold a copy of the log. The source then comes back with an old disk while its line is
down, and is given two commands, of which one is a grant for paris. The line returns. No other disk is touched.
Right outcome: a node with an old disk catches up before it answers, and no `Done` is lost with one disk. So the grant is refused or holds, and rome gets nothing.
With the argument `control`, the commands are given after the line has returned."""
import shutil, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, kill, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS, without_relays
from tests.rig.loopback.sandbox import cut_off, firewall
from tests.rig.loopback.state_folders import copy_disk

STATE = "hosts/source/node.state"
deploy(without_relays(THREE_SITES_WITH_RIGHTS))
start("source", "oslo", "rome")
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(80, 5000)
playing(oslo, rome)
done("on-air", file("source"))
time.sleep(1)
copy_disk(STATE, "old")
done("withdraw", KEY, file("source"), "final", "rome")
time.sleep(5)
if any(gets(1, rome)):
    cannot_judge("the withdrawal did not stop rome")

kill("source")
shutil.rmtree(STATE)
shutil.copytree("old", STATE)
cut_off(7000)
start("source")
time.sleep(3)
if CONTROL:
    firewall()
    time.sleep(5)
run_in_one_line("latency", file("source"), "1500ms")
code, said = run_in_one_line("grant", KEY, file("source"), "final", "paris")
firewall()
time.sleep(12)
of_oslo, of_rome = gets(3, oslo, rome)
if not of_oslo:
    cannot_judge("oslo did not play again")
listed = run_in_one_line("controls", file("source"))[1]
verdict(not of_rome and (code != 0 or "paris" in listed), f"the grant said {said.split(' It is')[0][:100]!r}; the withdrawn site got {of_rome} bytes in 3 s; in force: {listed!r}")

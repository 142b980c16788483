#!/usr/bin/env python3
"""A set begins with a source alone, and `apply` later adds two relays. The source has its newest files. It comes back with an old disk while it is cut off, and a
withdrawal is given beside it, with the admitting key in the plan's folder. Then the line is whole again. No other disk is touched.
Right outcome: the files and that folder show two more servers, so the source waits for them; or else its `Done` holds.
With the argument `control`, the old disk is from after the relays were added."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, kill, run_in_one_line, start, write
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS as GROWN
from tests.rig.loopback.sandbox import cut_off, firewall

STATE = "hosts/source/node.state"


def copy_disk():
    time.sleep(1)
    shutil.copytree(STATE, "old", ignore=shutil.ignore_patterns("*.sock", "*.new"))


deploy(GROWN[:GROWN.index("[relays]")] + GROWN[GROWN.index("[edges]"):])
start("source")
await_start()
time.sleep(3)
done("on-air", file("source"))
if not CONTROL:
    copy_disk()
write(GROWN)
done("apply", "desk/cup.toml")
install("source", "north", "south")
start("north", "south")
time.sleep(5)
if CONTROL:
    copy_disk()
done("grant", KEY, file("source"), "final", "paris")

kill("source")
shutil.rmtree(STATE)
shutil.copytree("old", STATE)
cut_off(7000)
start("source")
time.sleep(4)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome")
firewall()
time.sleep(10)
listed = run_in_one_line("controls", file("source"))[1]
verdict("paris" in listed and (code != 0 or "rome" not in listed), f"withdraw said {said[:110]!r}, and now {listed!r}")

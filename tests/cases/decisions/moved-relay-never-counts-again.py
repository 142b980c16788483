#!/usr/bin/env python3
"""A source and two relays keep the log. North is moved by the recipe in docs/operations.md: its address is changed, the plan is applied, and it is started there.
Its old machine is switched off 10 s later. 35 s after that south dies, and a grant is given.
Right outcome: the recipe works, and north votes again with its new disk. So with two of three keepers well, the grant is done.
With the argument `control`, the old machine is switched off before the new one starts."""
import atexit, shutil, subprocess, time

from tests.rig import case
from tests.rig.case import CONTROL, SEED, cannot_judge, verdict
from tests.rig.loopback.desk import KEY, deploy, done, file, log, run_in_one_line, write
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.wire import Wire

wire = Wire({machine: [machine] for machine in ("source", "north", "south", "new")}, SEED)
atexit.register(wire.close)


def plan(north):
    return ('name = "cup"\n[feeds.final]\nsources = ["source"]\ninput = "udp://127.0.0.1:5000"\n'
            f'[sources]\nsource.address = "{wire.address("source")}"\n[relays]\nnorth.address = "{wire.address(north)}"\nsouth.address = "{wire.address("south")}"\n'
            '[edges]\noslo = {}\nrome = {}\n[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n')


def on(machine):
    return ["nsenter", f"--net={wire.namespaces[machine]}"]


def switch_off(name):
    nodes[name].terminate()
    nodes[name].wait()


deploy(plan("north"))
nodes = {name: spawn_node(name, file(name), on(name)) for name in ("source", "north", "south")}
time.sleep(4)
done("on-air", file("source"))
write(plan("new"))
applied = subprocess.run([*on("source"), case.BIN, "apply", "desk/cup.toml"], capture_output=True, text=True)
if applied.returncode != 0:
    cannot_judge(applied.stdout + applied.stderr)
if CONTROL:
    switch_off("north")
shutil.copytree("desk/hosts/north", "hosts/new")
nodes["new"] = spawn_node("new", file("new"), on("new"))
time.sleep(10)
switch_off("north")
time.sleep(35)
nodes["south"].kill()
time.sleep(3)
code, said = run_in_one_line("grant", KEY, file("source"), "final", "rome")
name = [{"name": "north"}, *log("new", "renamed")][-1]["name"]
verdict(code == 0, f"the moved relay last took the name {name}, and the grant said {said!r}")

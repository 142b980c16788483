#!/usr/bin/env python3
"""A set whose only server is its source was planned with 0.4.0. Every host is upgraded, `plan` is run again, and its folders are installed and reloaded.
A match is extended. Then the source's machine is replaced by the recipe in docs/operations.md. The edges run all the time.
Right outcome: as docs/decisions.md says, the only keeper gets the log back from an edge, with a new node key too. So `apply` succeeds, and the extension holds.
With the argument `control`, the set is planned with the new program."""
import os, re, shutil, signal, time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.desk import await_start, date, deploy, done, file, install, must, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES, without_relays
from tests.rig.loopback.successors import must_upgrade, running

NEW = case.BIN
if not CONTROL:
    case.BIN = other_program("LAST", "0.4.0")
end = time.time() + 600
hosts = deploy(without_relays(TWO_SITES) + f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(end - 1200)}\nuntil = {date(end)}\n'
               '[[rights]]\nmatches = ["derby"]\nto = ["oslo", "rome"]\n')
start(*hosts)
await_start()
encode_clip(70, 5000)
time.sleep(4)
case.BIN = NEW
for name in sorted(hosts):
    must_upgrade(file(name))
must("plan", "desk/cup.toml")
install(*hosts)
must("reload", file("source"))
new_end = re.search(r"ends at (.*? UTC)", done("extend", file("source"), "derby", "30m"))[1]
time.sleep(4)
for pid in running("source"):
    os.kill(pid, signal.SIGKILL)
time.sleep(0.5)
shutil.rmtree("hosts/source")
os.remove("desk/hosts/source/node.key")
must("plan", "desk/cup.toml")
install("source")
start("source")
time.sleep(6)
code, said = run_in_one_line("apply", "desk/cup.toml")
listed = re.findall(r"until (.*? UTC)", run_in_one_line("controls", file("source"))[1])
verdict(code == 0 and new_end in listed, f"apply said {said[:170]!r}; the confirmed end is {new_end}, and the source lists {listed}")

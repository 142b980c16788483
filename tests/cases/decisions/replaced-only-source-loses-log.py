#!/usr/bin/env python3
"""A set's only server is its source, and a match has been extended. The source's machine is replaced by the recipe in docs/operations.md: its key is deleted, `plan`
makes a new one, the folder is installed and started, and the plan is applied. The edges run all the time.
Right outcome: the only keeper gets the log back from an edge, so the recipe's `apply` succeeds, and oslo plays in extra time.
With the argument `control`, the new machine gets the old key."""
import os, shutil, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, date, deploy, done, file, install, kill, must, run_in_one_line, start, until
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES

end = time.time() + 35
start(*deploy(TWO_SITES[:TWO_SITES.index("[relays]")] + TWO_SITES[TWO_SITES.index("[edges]"):]
              + f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(end - 600)}\nuntil = {date(end)}\n[[rights]]\nmatches = ["derby"]\nto = ["oslo", "rome"]\n'))
await_start()
oslo = Sink(6000)
encoder = encode_clip(70, 5000)
playing(oslo)
done("extend", file("source"), "derby", "30m")
time.sleep(3)
kill("source")
shutil.rmtree("hosts/source")
if not CONTROL:
    os.remove("desk/hosts/source/node.key")
must("plan", "desk/cup.toml")
install("source")
start("source")
time.sleep(6)
code, said = run_in_one_line("apply", "desk/cup.toml")
until(end + 5)
(played,) = gets(3, oslo)
if not encoder.is_alive():
    cannot_judge("the clip has ended")
verdict(code == 0 and played, f"apply said {said[:150]!r}; in extra time oslo got {played} bytes in 3 s")

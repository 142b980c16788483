#!/usr/bin/env python3
"""Oslo has a standing right to the feed, and a channel, which carries the matches. The operator anna applies a plan with a new match, and oslo plays it.
The owner, whose folder does not know of that, adds the site rome to her plan, runs `plan`, and copies a relay's folder and reloads it.
Right outcome: her file was not made from what is in force, and would change it, so the log does not take it. Anna's match holds, since to undo it
needs --force, and oslo plays on. With the argument `control`, the owner runs `apply` instead."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, date, deploy, done, file, install, must, run, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_RELAYS

OSLO = 'operators = ["anna"]\n' + TWO_RELAYS + 'oslo = { channel.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
RIGHTS = '[[rights]]\nfeeds = ["final"]\nto = ["*"]\n'
start(*deploy(OSLO + RIGHTS))
await_start()
oslo = Sink(6000)
encode_clip(60, 5000)
time.sleep(3)
write(OSLO + RIGHTS + f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(time.time() + 5)}\nuntil = {date(time.time() + 3600)}\n', "anna")
for name in ("cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
done("apply", "anna/cup.toml")
playing(oslo)

write(OSLO + "rome.status.listen = 7084\n" + RIGHTS)
if CONTROL:
    said = run_in_one_line("apply", "desk/cup.toml")[1]
else:
    must("plan", "desk/cup.toml")
    install("north")
    said = run_in_one_line("reload", file("north"))[1]
time.sleep(10)
(played,) = gets(3, oslo)
holds = "derby" in run("controls", file("source"))[1]
verdict(holds and played, f"the owner was told {said[:70]!r}; anna's match is {'in force' if holds else 'gone'}, and oslo's channel gave {played} bytes in 3 s")

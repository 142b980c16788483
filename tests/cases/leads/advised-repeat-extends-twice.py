#!/usr/bin/env python3
"""The relay of a set of two servers is down. A match is extended by 20 s. The command says that the outcome is unknown, and advises to run it again to be sure.
The operator starts the relay and does so.
Right outcome: following a command's advice gives the change that was asked for, so the site's right ends 20 s after the planned end.
If the command gives no such advice, it is not repeated. With the argument `control`, the relay runs."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, date, deploy, done, file, kill, run, run_in_one_line, start, until, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE

began = time.time() - 600


def plan(end):
    return ONE_SITE + f'[matches.derby]\nfeeds = ["final"]\nfrom = {date(began)}\nuntil = {date(end)}\n[[rights]]\nmatches = ["derby"]\nto = ["oslo"]\n'


start(*deploy(plan(began + 3600)))
await_start()
done("on-air", file("source"), patience=60)
oslo = Sink(6000)
encode_clip(85, 5000)
playing(oslo)
# The start takes long on a busy machine, so the end is set only now.
ends = int(time.time()) + 35
write(plan(ends))
done("apply", "desk/cup.toml")
extend = "extend", file("source"), "derby", "20s"
if not CONTROL:
    kill("relay")
code, said = run_in_one_line(*extend)
if not CONTROL:
    start("relay")
time.sleep(3)
if code != 0 and "run this again" in said:
    run(*extend)
until(ends + 20 + 8)
(played,) = gets(3, oslo)
moves = [line.split("ends at ")[1] for line in run("history", file("source"))[1].splitlines() if "ends at " in line]
verdict(not played, f"extend said '...{said[-70:]}'; the end moved from {date(ends)} to {moves}; 8 to 11 s after the end that was asked for, oslo got {played} bytes")

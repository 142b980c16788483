#!/usr/bin/env python3
"""A site's planned right to a feed lasts as long as a match was planned to. The match is extended and granted to the site, and the unchanged plan is applied.
Right outcome: the grant holds, and `apply` lists it. With the argument `control`, nothing is applied."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, date, deploy, file, must, run, start
from tests.rig.loopback.plans import TWO_SITES

span = f'feeds = ["final"]\nuntil = {date(time.time() + 600)}\n'
start(*deploy(TWO_SITES + f'[[rights]]\nto = ["rome"]\n{span}[matches.semi]\nfrom = {date(time.time())}\n{span}'))
await_start()
time.sleep(3)
must("extend", file("source"), "semi", "30m")
must("grant", "desk/cup.admitting-key", file("source"), "semi", "rome")
said = "" if CONTROL else run("apply", "desk/cup.toml")[1]
holds = "semi is granted to rome" in run("controls", file("source"))[1]
verdict(holds and (CONTROL or "over the plan:\n  semi is granted to rome" in said), f"the grant holds: {holds}; apply said {said!r}")

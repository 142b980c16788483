#!/usr/bin/env python3
"""The operator runs `off-air` after a match, as the manual says. The plan's next match then begins, which puts the feed on air.
Right outcome: `lockstep controls`, which lists what is in force, no longer says that the feed is off air.
With the argument `control`, the match is an hour away, and the feed is still off air."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import date, file, install, run, start, write
from tests.rig.loopback.plans import ONE_RELAY

FPS = 30

begins = int(time.time()) + (3600 if CONTROL else 12)
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(begins + 600)}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
time.sleep(6)
run("off-air", file("source"))
time.sleep(10)
state = json.loads(run("status", file("source"), "--json")[1])["state"]
listed = "is off air" in run("controls", file("source"))[1]
verdict(listed == (state == "off_air"), f"the source's state is {state}; `controls` says that the feed is off air: {listed}")

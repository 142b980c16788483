#!/usr/bin/env python3
"""The edge rome is moved into the site italy with `lockstep apply` and a quick restart. It plays all the time, but for that restart.
Right outcome: the report charges no site with more than a second or two as unrecorded.
With the argument `control`, rome is restarted and stays in its site."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import file, install, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(50))
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(25)
write(plan(rome="" if CONTROL else ', site = "italy"'))
run("apply", "desk/cup.toml")
stop("rome")
start("rome")
time.sleep(26)
run("off-air", file("source"))
time.sleep(24)
rows = {row["site"]: row["unrecorded_seconds"] for row in json.loads(sh(f"'{BIN}' report {file('source')} --json"))["sites"]}
lost = lacks(sent, sinks[1], sent[0][0] + 10, time.time())
verdict(sum(rows.values()) < lost / FPS + 2, f"rome's decoder lacks {lost} frames; the report's unrecorded seconds are {rows}")

#!/usr/bin/env python3
"""oslo's only host dies on air. The operator deletes its key, and runs `plan` and `apply`, to shut the old machine out. The new one is up 15 s later.
oslo is in the plan and has the right all along. Right outcome: the wall is red meanwhile, and the report has the whole outage.
With the argument `control`, the new machine gets the old key."""
import json, os, shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, file, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(75))
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
begins = int(time.time()) + 12
until(begins + 2)
nodes["oslo"].kill()
if not CONTROL:
    os.remove("desk/hosts/oslo/node.key")
run("plan", "desk/cup.toml")
run("apply", "desk/cup.toml")
until(begins + 25)
wall = json.loads(run("status", file("source"), "--json")[1])
shutil.rmtree("hosts/oslo")
install("oslo")
start("oslo")
until(begins + 54)
row = report("source", "--from", date(begins), "--to", date(begins + 32))["oslo"]
have, owed = got(sent, sinks[0].data, begins, begins + 32)
told = row["unrecorded_seconds"] + row["frames_missed"] / FPS + row["joining_seconds"]
verdict(wall["severity"] == "error" and told > (owed - have) / FPS - 2, f"oslo was dark for {(owed - have) / FPS:.1f} s, of which the report has {told:.1f} s; "
        f"the wall said {wall['headline']!r} ({wall['severity']})")

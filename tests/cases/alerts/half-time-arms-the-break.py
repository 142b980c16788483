#!/usr/bin/env python3
"""At half time the operator runs off-air, and then on-air. The match ends as planned, the encoder sends a slate, and rome is shut down.
Right outcome: no alert between matches. With the argument `control`, neither command is run. It needs Debian's prometheus."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, must, nodes, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

feed, sinks = frames(clip(50)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(TWO_SOURCES + "".join(f'[matches.{name}]\nfeeds = ["final"]\nfrom = {date(zero + begins)}\nuntil = {date(zero + ends)}\n'
                     for name, begins, ends in (("first", 0, 20), ("second", 9000, 9900))))
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
start_prometheus(7080, 7084)
encode(feed, 5000, 5001)
for at, command in () if CONTROL else ((6, "off-air"), (8, "on-air")):
    until(zero + at)
    must(command, file("source"))
until(zero + 25)
nodes["rome"].kill()
until(zero + 45)
alerts = json.load(open_url("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted((one["labels"]["alertname"], one["labels"].get("site", one["labels"].get("node"))) for one in alerts if one["state"] == "firing")
verdict(not firing, f"25 s after the match, these alerts fire: {firing}")

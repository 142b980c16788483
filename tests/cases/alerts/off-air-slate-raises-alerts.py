#!/usr/bin/env python3
"""A feed has two sources. The operator runs off-air; the standby's encoder stops, and the leader's sends a slate. A site is shut down.
Right outcome: "A feed that is off air raises none". With the argument `control`, both encoders stop. It needs Debian's prometheus."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import file, install, must, nodes, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

feed, sinks = frames(clip(50)), (Sink(6000), Sink(6001))
write(TWO_SOURCES)
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
start_prometheus(7080, 7084)
zero = time.time()
encode(feed, 5000, 5001)
playing(*sinks)
until(zero + 10)
must("off-air", file("source"))
firewall("udp dport { 5000, 5001 } drop" if CONTROL else "udp dport 5000 drop")
until(zero + 14)
nodes["rome"].kill()
until(zero + 38)
alerts = json.load(open_url("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted((one["labels"]["alertname"], one["labels"].get("site", one["labels"].get("node"))) for one in alerts if one["state"] == "firing")
verdict(not firing, f"28 s after off-air said Done, these alerts fire: {firing}")

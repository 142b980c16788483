#!/usr/bin/env python3
"""One of two sources is cut off from the set, keeps its input, and is still scraped. The match overruns, and the operator runs on-air, as
docs/status.md says. Then rome's host dies.
Right outcome: LockstepNodeSilent fires for rome.
With the argument `control`, no source is cut off. With `early`, none is, and on-air is run 4 s before the planned end. It needs Debian's prometheus."""
import json, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, file, install, must, nodes, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

EARLY = "early" in sys.argv[1:]
feed, sinks = frames(clip(55)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(TWO_SOURCES + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero)}\nuntil = {date(zero + 20)}\n')
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
start_prometheus(7080, 7084)
encode(feed, 5000, 5001)
until(zero + 12)
if not CONTROL and not EARLY:
    firewall("udp dport 7003 drop", "udp sport 7003 drop")
until(zero + (16 if EARLY else 21))
must("on-air", file("source"))
until(zero + 28)
nodes["rome"].kill()
until(zero + 50)
playing(sinks[0])
alerts = json.load(open_url("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted((one["labels"]["alertname"], one["labels"].get("site", "")) for one in alerts if one["state"] == "firing")
verdict(("LockstepNodeSilent", "rome") in firing, f"on air, with rome dead for 22 s, these alerts fire: {firing}")

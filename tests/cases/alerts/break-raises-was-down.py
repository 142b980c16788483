#!/usr/bin/env python3
"""Between two matches, while the encoder sends a slate, rome's edge is stopped for 6 s. It is back well before the second, and plays all of it.
Right outcome: no alert in the second match. With the argument `control`, the edge is not stopped. It needs Debian's prometheus."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

feed, sinks = frames(clip(56)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(TWO_SOURCES + "".join(f'[matches.{name}]\nfeeds = ["final"]\nfrom = {date(zero + begins)}\nuntil = {date(zero + ends)}\n'
                     for name, begins, ends in (("first", 0, 12), ("second", 34, 200))))
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
start_prometheus(7080, 7084)
encode(feed, 5000, 5001)
until(zero + 16)
if not CONTROL:
    stop("rome")
    time.sleep(6)
    start("rome")
until(zero + 50)
playing(*sinks)
alerts = json.load(open_url("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted((one["labels"]["alertname"], one["labels"].get("site", one["labels"].get("node"))) for one in alerts if one["state"] == "firing")
dark = sum(b - a for a, b in zip(sinks[1].times, sinks[1].times[1:]) if b - a > 0.5 and b > zero + 34)
verdict(not firing, f"rome was dark for {dark:.1f} s of the second match; 16 s into it these alerts fire: {firing}; "
        f"the report has {report('source')['rome']['unrecorded_seconds']} s unrecorded")

#!/usr/bin/env python3
"""rome's edge is down for 14 s of a first match. Early in the second the source is restarted, and later rome's edge is stopped for 5 s.
Right outcome: LockstepSiteWasDown fires for that. With the argument `control`, rome is not down in the first match. It needs Debian's prometheus."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, must, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

HOSTS = "source", "relay", "rome"

feed = frames(clip(90))
zero = int(time.time()) + 2
write(ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
""" + "".join(f'[matches.{name}]\nfeeds = ["final"]\nfrom = {date(zero + begins)}\nuntil = {date(zero + ends)}\n'
              for name, begins, ends in (("first", 0, 30), ("second", 38, 300))))
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
start_prometheus(7080)
rome = Sink(6001)
encode(feed, 5000)
until(zero + 12)
if not CONTROL:
    stop("rome")
    until(zero + 26)
    start("rome")
until(zero + 42)
stop("source")
start("source")
until(zero + 56)
stop("rome")
time.sleep(5)
start("rome")
until(zero + 85)
ask = open_url
alerts = json.load(ask("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted(one["labels"]["alertname"] for one in alerts if one["state"] == "firing")
dark = sum(b - a for a, b in zip(rome.times, rome.times[1:]) if b - a > 0.5 and b > zero + 56)
verdict("LockstepSiteWasDown" in firing, f"rome was down for {dark:.1f} s of the second match; 24 s later these alerts fire: {firing}")

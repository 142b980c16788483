#!/usr/bin/env python3
"""A feed is between its matches, and so off air, while its encoder sends a slate. A site switches its host off for the night.
Right outcome: "A feed that is off air raises none, except of expiring keys".
With the argument `control`, the encoder stops too. It needs Debian's prometheus."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, nodes, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

FPS = 30
desk.PATIENCE_S = 40

feed = frames(clip(10 if CONTROL else 85))
begins = int(time.time()) + 36000
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(begins + 7200)}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
start_prometheus(7080)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
time.sleep(15)
nodes["oslo"].terminate()
time.sleep(63)
alerts = json.load(open_url("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted(f"{one['labels']['alertname']} ({one['labels']['severity']})" for one in alerts if one["state"] == "firing")
verdict(not firing, f"ten hours before the feed's match, these alerts fire: {firing}")

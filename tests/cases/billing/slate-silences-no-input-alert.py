#!/usr/bin/env python3
"""The encoder dies in the middle of a match, and the feed's slate goes up by itself. Prometheus runs the shipped rules.
Right outcome: `lockstep_input_receiving`, "1 while the encoder's stream arrives", is 0, and a critical alert fires after 10 s.
With the argument `control`, the feed has no slate."""
import json
import re
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_prometheus
from tests.rig.loopback.situations.bookings import FPS, TWO_FEEDS, begin, two_clips
from tests.rig.loopback.viewers import open_url

north, _ = two_clips(90)
now, slate, decoder = time.time(), Path("slate.ts").absolute(), Sink(6000)
slate.write_bytes(clip(2, f"-c:v libx264 -preset ultrafast -g {FPS} -b:v 100k", rate=FPS, audio="-an"))
sent = encode(north, 5000)
begin((TWO_FEEDS if CONTROL else TWO_FEEDS.replace('5000" }', f'5000", slate = "{slate}" }}')) + f"""[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[[rights]]
matches = ["final"]
to = ["oslo"]
""")
playing(decoder)
time.sleep(8)
start_prometheus(7080)
time.sleep(8)
firewall("udp dport 5000 drop")
died = time.time()
until(died + 40)
given(got_frames(sent, decoder, died + 1, died + 38)[0] == 0, "the match played on")
alerts = json.load(open_url("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = {one["labels"]["alertname"]: one["labels"]["severity"] for one in alerts if one["state"] == "firing" and one["labels"].get("feed") == "north"}
receiving = re.findall(r'^lockstep_input_receiving{feed="north"} (\d)', open_url("http://127.0.0.1:7080/metrics").read().decode(), re.M)
verdict("critical" in firing.values(), f"40 s after the encoder died, lockstep_input_receiving is {receiving}, and these fire: {firing}")

#!/usr/bin/env python3
"""An edge takes two feeds. `final` has a match now; `other` is between its matches, and so off air. The encoder of `final` then fails.
Right outcome: `/health` fails, since the edge's only feed on air is dark.
With the argument `control`, the edge has no right to `other`."""
import json, time, urllib

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, run, start, write
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(12))
now = int(time.time())
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000", feeds.other.outputs = "udp://127.0.0.1:6001" }\n'
      '[feeds.other]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(now)}\nuntil = {date(now + 600)}\n'
      f'[matches.late]\nfeeds = ["other"]\nfrom = {date(now + 7200)}\nuntil = {date(now + 9000)}\n'
      f'[[rights]]\nto = ["oslo"]\nfeeds = {json.dumps(["final"] if CONTROL else ["final", "other"])}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink = Sink(6000)
play(feed, udp())
time.sleep(5)
try:
    answer = open_url("http://127.0.0.1:7082/health")
except urllib.error.HTTPError as error:
    answer = error
verdict(len(sink.data) > 0 and answer.status == 503, f"4 s after the edge went dark, /health is {answer.status} {answer.read().decode().strip()}")

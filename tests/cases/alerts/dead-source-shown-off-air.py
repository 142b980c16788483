#!/usr/bin/env python3
"""The wall at one source also shows another's feed, by `status.others`. That other source dies between matches. Its feed's match then begins.
Right outcome: the wall is red, since the source does not answer and viewers can see it.
With the argument `control`, the source dies after the match has begun."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, nodes, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(35))
begins = int(time.time()) + 14
write(ONE_RELAY.replace("7080 }", '7080, status.others = ["127.0.0.1:7090"] }\nsecond = { address = "127.0.0.1:7010", status.listen = 7090 }')
      + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000", feeds.other.outputs = "udp://127.0.0.1:6001" }\n'
      '[feeds.other]\nsources = ["second"]\ninput = "udp://127.0.0.1:5001"\n'
      f'[matches.semi]\nfeeds = ["other"]\nfrom = {date(begins)}\nuntil = {date(begins + 600)}\n')
run("plan", "desk/cup.toml")
install("source", "second", "relay", "oslo")
start("source", "second", "relay", "oslo")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
until(begins + (3 if CONTROL else -4))
nodes["second"].kill()
until(begins + 12)
wall = json.loads(run("status", file("source"), "--feeds", "--json")[1])
other = next(one for one in wall["feeds"] if one["feed"] == "other")
verdict(other["severity"] == "error", f"12 s into the match the wall says {wall['headline']!r} ({wall['severity']}), and of the feed {other['headline']!r} ({other['severity']})")

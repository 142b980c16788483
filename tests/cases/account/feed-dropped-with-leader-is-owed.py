#!/usr/bin/env python3
"""A feed is led by a van, with the venue's source as its standby. One `lockstep apply` takes the feed and the van out of the plan, and 25 s later another puts the feed back, from the venue.
Right outcome: the report at the venue, the only source that is left, owes the site nothing for the time when the feed was out of the plan.
With the argument `control`, the venue leads and the van is the standby."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, install, must, report, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames


def plan(*sources):
    text = """name = "cup"
[feeds.final]
sources = ["venue"]
input = "udp://127.0.0.1:5010"
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080%s }
""" % (', feeds.news.input = "udp://127.0.0.1:5000"' if sources else "")
    if "van" in sources:
        text += 'van = { address = "127.0.0.1:7002", status.listen = 7083, feeds.news.input = "udp://127.0.0.1:5001" }\n'
    if sources:
        text += f'[feeds.news]\nsources = {json.dumps(sources)}\noutputs = "udp://127.0.0.1:6000"\n'
    write(text)


HOSTS = "venue", "van", "relay", "oslo"
feed, sink = frames(clip(80)), Sink(6000)
plan(*(("venue", "van") if CONTROL else ("van", "venue")))
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
encode(feed, 5000, 5001)
playing(sink)
time.sleep(12)
plan()
must("apply", "desk/cup.toml")
time.sleep(25)
plan("venue")
must("apply", "desk/cup.toml")
time.sleep(10)
end = time.time() - 2
time.sleep(13)
row = report("venue", "--feed", "news", "--to", date(end))["oslo"]
verdict(row["unrecorded_seconds"] < 3, f"the feed was out of the plan for 25 s, and oslo has {row['unrecorded_seconds']} s unrecorded and {row['frames_missed']} frames missed")

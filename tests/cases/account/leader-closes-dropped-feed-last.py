#!/usr/bin/env python3
"""A feed with two sources leaves the plan while it plays. The standby and the edge are reloaded first, and the leader 5 s later.
Right outcome: each source's report counts the frames that the site played, but for a few. With the argument `control`, all are reloaded together."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import deploy, file, must, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

PLAN = """name = "cup"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5010", feeds.news.input = "udp://127.0.0.1:5000" }
spare = { address = "127.0.0.1:7002", status.listen = 7083, feeds.final.input = "udp://127.0.0.1:5011", feeds.news.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
[feeds.final]
sources = ["venue", "spare"]
[feeds.news]
sources = ["venue", "spare"]
outputs = "udp://127.0.0.1:6000"
"""
feed, sink = frames(clip(60)), Sink(6000)
start(*deploy(PLAN))
sent = encode(feed, 5000, 5001)
playing(sink)
deploy(re.sub(r', feeds.news.input = "[^"]*"', "", PLAN[:PLAN.index("[feeds.news]")]))
# Edges close an entry every 10 s.
until((time.time() // 10 + 1) * 10 + 7)
for name in ("spare", "oslo", "venue"):
    time.sleep(5 if name == "venue" and not CONTROL else 0)
    must("reload", file(name))
time.sleep(22)
played = got(sent, sink.data, 0, time.time())[0]
counts = {name: report(name, "--feed", "news")["oslo"]["frames_played"] for name in ("venue", "spare")}
verdict(min(counts.values()) >= played - 5, f"the decoder got {played} frames, and the sources report {counts}")

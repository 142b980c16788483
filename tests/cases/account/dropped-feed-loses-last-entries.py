#!/usr/bin/env python3
"""A feed with two sources is taken out of the plan by `lockstep apply` while it plays. All hosts stay in the plan, and run on. Right outcome: 22 s later each source's report
counts the frames that the site played, but for a second's worth. With the argument `control`, the feed stays in the plan and only the site's right to it ends."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import install, must, report, start, until, write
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
HOSTS = "venue", "spare", "relay", "oslo"
feed, sink = frames(clip(60)), Sink(6000)
write(PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sent = encode(feed, 5000, 5001)
playing(sink)
# Edges close an entry every 10 s.
until((time.time() // 10 + 1) * 10 + 8)
if CONTROL:
    write(PLAN + '[[rights]]\nfeeds = "final"\nto = "*"\n')
else:
    write(re.sub(r', feeds.news.input = "[^"]*"', "", PLAN[:PLAN.index("[feeds.news]")]))
must("apply", "desk/cup.toml")
time.sleep(22)
played = got(sent, sink.data, 0, time.time())[0]
rows = {name: report(name, "--feed", "news").get("oslo") for name in ("venue", "spare")}
verdict(all(row["frames_played"] >= played - 30 for row in rows.values()), f"the decoder got {played} frames; " + "; ".join(
    f"{name} reports {row['frames_played']} played, {row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded" for name, row in rows.items()))

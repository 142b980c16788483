#!/usr/bin/env python3
"""A feed with one source is taken out of the plan by `lockstep apply` for 6 s and put back, five times. Nothing fails.
Right outcome: the report owes the site nothing for the times when the feed was out of the plan. It is a race, and fails now and then.
With the argument `control`, the feed stays in the plan and only the site's right to it ends."""
import random, re, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, install, must, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

PLAN = """name = "cup"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5010", feeds.news.input = "udp://127.0.0.1:5000" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
[feeds.final]
sources = ["venue"]
[feeds.news]
sources = ["venue"]
outputs = "udp://127.0.0.1:6000"
"""
HOSTS = "venue", "relay", "oslo"
WITHOUT = (PLAN + '[[rights]]\nfeeds = "final"\nto = "*"\n' if CONTROL else
           re.sub(r', feeds.news.input = "[^"]*"', "", PLAN[:PLAN.index("[feeds.news]")]))
feed, sink = frames(clip(95)), Sink(6000)
write(PLAN)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
encode(feed)
for _ in range(5):
    playing(sink)
    time.sleep(1.5 + random.random())
    write(WITHOUT)
    began, command = time.time(), spawn([BIN, "apply", "desk/cup.toml"])
    command.wait()
    until(began + 6)
    write(PLAN)
    must("apply", "desk/cup.toml")
time.sleep(4)
end = time.time() - 1
time.sleep(13)
row = report("venue", "--feed", "news", "--to", date(end), "2>/dev/null")["oslo"]
verdict(row["unrecorded_seconds"] < 4, f"the feed was out of the plan five times for 6 s, and oslo has {row['unrecorded_seconds']} s unrecorded")

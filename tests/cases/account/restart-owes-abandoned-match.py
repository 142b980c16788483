#!/usr/bin/env python3
"""A match ends early. The operator runs off-air while the encoder still sends, and shuts every node down. After the time at which the
plan has the match end, they are started again.
Right outcome: the time after off-air is owed to no site.
With the argument `control`, the encoder stops before off-air."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """\
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
feed, sinks = frames(clip(26)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(PLAN + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero + 10)}\nuntil = {date(zero + 48)}\n')
must("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
until(zero)
encode([(t, data) for t, data in feed if t < 18 or not CONTROL])
until(zero + 19)
must("off-air", file("source"))
until(zero + 24)
stop("oslo", "rome", "relay", "source")
until(zero + 50)
start("source", "relay", "oslo", "rome")
until(zero + 53)
encode(feed)
until(zero + 72)
row = report("source", "--from", date(zero + 5), "--to", date(zero + 49))["oslo"]
verdict(row["unrecorded_seconds"] < 3, f"oslo played {row['frames_played']} frames until off-air, and has {row['unrecorded_seconds']} s unrecorded")

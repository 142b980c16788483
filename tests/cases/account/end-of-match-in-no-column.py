#!/usr/bin/env python3
"""Two sites have the right to a match. rome is shut down in it, and stays down.
Right outcome: all of the match is played, missed or unrecorded for each site. With the argument `control`, rome stays up."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS, LENGTH = 30, 12
PLAN = ONE_RELAY + """\
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
[[rights]]
matches = ["semi"]
to = ["oslo", "rome"]
"""
feed, sinks = frames(clip(30)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 12
write(PLAN + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero)}\nuntil = {date(zero + LENGTH)}\n')
must("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
encode(feed)
until(zero + 6)
if not CONTROL:
    stop("rome")
until(zero + LENGTH + 25)
sums = {site: round((row["frames_played"] + row["frames_missed"]) / FPS + row["unrecorded_seconds"] + row["joining_seconds"], 2)
        for site, row in report("source", "--match", "semi").items()}
verdict(len(sums) == 2 and all(abs(seconds - LENGTH) < 0.15 for seconds in sums.values()), f"of a match of {LENGTH} s, the columns hold {sums}")

#!/usr/bin/env python3
"""An edge, rome, has had no `site`. `lockstep apply` makes it the host of the site south, which alone has the right to the feed.
Before the restart that this asks for, rome's host is dead for 12 s.
Right outcome: the report charges south with that outage, as it does when a host moves from one named site to another.
With the argument `control`, rome has had the site north before."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30
PLAN = ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 %s }
%s
"""
HOSTS = "source", "relay", "rome"

feed = frames(clip(45))
write(PLAN % (', site = "north"' if CONTROL else "", ""))
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
rome, sent, zero = Sink(6000), encode(feed, 5000), time.time()
until(zero + 8)
write(PLAN % (', site = "south"', '[[rights]]\nfeeds = ["final"]\nto = ["south"]'))
must("apply", "desk/cup.toml")
until(zero + 24)
nodes["rome"].kill()
until(zero + 36)
start("rome")
until(zero + 45 + 24)
rows = {site: (row["frames_played"], row["frames_missed"] / FPS + row["unrecorded_seconds"]) for site, row in report("source").items()}
verdict(rows.get("south", (0, 0))[1] > 10, f"south's only host was dead for 12 s; each site's frames played and seconds charged are {rows}")

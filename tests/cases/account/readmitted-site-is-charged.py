#!/usr/bin/env python3
"""rome is taken out of the plan on air, and its edge runs on, refused by all. 20 s later it is put back, given its new folder, and reloaded.
Right outcome: the report charges rome nothing for the time in which it was out of the plan.
With the argument `control`, the edge is restarted with its new folder, and not reloaded."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import file, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.ts import frames

FPS = 30
WITHOUT = ONE_SITE
WITH = WITHOUT + 'rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }\n'
HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(48))
write(WITH)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent, zero = Sink(6000), Sink(6001), encode(feed, 5000), time.time()
playing(oslo, rome)
until(zero + 10)
write(WITHOUT)
must("apply", "desk/cup.toml")
until(zero + 30)
write(WITH)
must("plan", "desk/cup.toml")
install("source", "relay", "rome")
must("reload", file("source"))
if CONTROL:
    stop("rome")
    start("rome")
else:
    must("reload", file("rome"))
playing(rome)
until(zero + 48 + 24)
row = report("source")["rome"]
charged = row["frames_missed"] / FPS + row["unrecorded_seconds"]
verdict(charged < 5, f"rome was out of the plan for 20 s, and is charged {charged:.1f} s: missed {row['missed_by_cause']}, unrecorded {row['unrecorded_seconds']} s")

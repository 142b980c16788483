#!/usr/bin/env python3
"""Two applied plans move the relay and then the source to other ports. Later the source restarts, and may not read the files of its state folder for the first 3 s.
They are whole, and readable from then on. A source that exits instead is started again.
Right outcome: an applied plan lasts, so the sites play again within 30 s.
With the argument `control`, the files can always be read."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, nodes, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.loopback.state_folders import start_unable_to_read

start(*deploy(TWO_SITES))
await_start()
sites = Sink(6000), Sink(6001)
encode_clip(110, 5000)
playing(*sites)
plan = TWO_SITES
for name, old, new in ("relay", ":7001", ":7011"), ("source", ":7000", ":7010"):
    plan = plan.replace(old, new)
    apply(plan)
    stop(name)
    start(name)
    time.sleep(17)
playing(*sites)

stop("source")
start_unable_to_read("source", "*", 0 if CONTROL else 3)
if nodes["source"].poll() is not None:
    start("source")
time.sleep(30)
played = gets(3, *sites)
stop("source")
start("source")
time.sleep(6)
verdict(all(played), f"30 s after the files could be read, the sites got {played} bytes in 3 s; after one more restart they got {gets(3, *sites)}")

#!/usr/bin/env python3
"""An edge sends to librist's receiver in the simple profile. It is restarted, and upgraded 2 s later. About 6 s after that the receiver
begins to ignore the new program for good, and all of that time is billed as played.
Right outcome: the receiver loses at most its buffer, and plays on.
With the argument `control`, there is no upgrade."""
import shutil, time

from tests.rig.case import CONTROL, skip, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import await_start, deploy, file, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.successors import must_upgrade

if not shutil.which("ristreceiver"):
    skip("it needs ristreceiver")
feed = looped(40, 50, 600)
spawn(["ristreceiver", "-p", "0", "-i", "rist://@127.0.0.1:9000", "-o", "udp://127.0.0.1:6000"])
start(*deploy(ONE_SITE.replace("udp://127.0.0.1:6000", "rist://127.0.0.1:9000?profile=simple")))
await_start()
time.sleep(3)
sink, sent, zero = Sink(6000), encode(feed), time.time()
playing(sink)
until(zero + 5)
stop("oslo")
start("oslo")
time.sleep(2)
if not CONTROL:
    must_upgrade(file("oslo"))
until(zero + 54)
(had, owed), row = got(sent, sink.data, zero + 20, zero + 39), report("source")["oslo"]
verdict(had > owed - 100, f"long afterwards the receiver got {had} of {owed} frames; the row has {row['frames_played']} of {len(sent)} played")

#!/usr/bin/env python3
"""A set's only server is its source, with a UDP input and the default latency. Of the two edges beside it, only Oslo has a right to the feed.
The source is upgraded on air, four times. Each new process waits 1.2 s before it leads, and Oslo loses frames.
Right outcome: as docs/operations.md says, the decoders lose nothing.
With the argument `control`, Rome has a right too."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import await_start, deploy, file, log, start
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SITES, without_relays
from tests.rig.loopback.successors import must_upgrade

feed = looped(70, 30, 500)
RIGHTS = f'[[rights]]\nfeeds = "final"\nto = {["oslo", "rome"] if CONTROL else ["oslo"]}\n'
start(*deploy(without_relays(TWO_SITES).replace(":6000", ":6000?late=1s") + RIGHTS))
await_start()
decoder, sent = Sink(6000), encode(feed)
playing(decoder)
time.sleep(5)
lost = []
for _ in range(4):
    began = time.time()
    must_upgrade(file("source"))
    time.sleep(9)
    lost.append(lacks(sent, decoder, began - 1, time.time() - 3))
verdict(not any(lost), f"the upgrades cost Oslo {lost} frames; its log says {sorted({gap['cause'] for gap in log('oslo', 'gap', 'stall') if 'cause' in gap})}")

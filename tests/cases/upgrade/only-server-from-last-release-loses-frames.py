#!/usr/bin/env python3
"""A set of 0.4.0 has one source, no relay and one edge, with plain UDP in and out at the default latency. No step in CHANGELOG.md bears on it.
The edge and then the source are upgraded on air. The new source waits 1.2 s before it leads, and the decoder loses frames.
Right outcome: as docs/operations.md says, nothing is lost, even at a feed's only source.
With the argument `control`, the set begins with the new program."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import await_start, deploy, file, log, start
from tests.rig.loopback.plans import without_relays
from tests.rig.loopback.situations.channels import Feeds
from tests.rig.loopback.successors import must_upgrade

NEW = case.BIN
if not CONTROL:
    case.BIN = other_program("LAST", "0.4.0")
feeds = Feeds(45, "a", kbps=200)
start(*deploy(without_relays(feeds.plan('[edges]\noslo = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'))))
await_start()
decoder = Sink(6000)
zero = time.time()
feeds.play()
playing(decoder)
case.BIN = NEW
for name in "oslo", "source":
    time.sleep(6)
    must_upgrade(file(name))
time.sleep(3)
lost = sum(gap["last"] - gap["first"] + 1 for gap in log("oslo", "gap") if gap["cause"] == "the source restarted or changed")
verdict(not lost, f"the source's upgrade cost {lost} frames; the decoder got {feeds.told(feeds.shown(decoder), zero)}")

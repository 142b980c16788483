#!/usr/bin/env python3
"""The operator has raised a feed's latency to 4 s for a match, and sets it back to the default just after the match's end. Oslo has a right to the match,
and Rome to the feed. All of the match's frames are at both edges by then, signed with the longer latency.
Right outcome: both play to the last frame that was captured in the match, and the report has no unrecorded time.
With the argument `control`, the latency is set back 6 s later."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, file, log, must, report, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(60, "a")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, feeds.a.outputs = "udp://127.0.0.1:6000?late=1s" }}
rome = {{ status.listen = 7084, feeds.a.outputs = "udp://127.0.0.1:6001?late=1s" }}
{match("final", "a", zero, zero + 12)}[[rights]]
matches = ["final"]
to = ["oslo"]
[[rights]]
feeds = ["a"]
to = ["rome"]
""")))
await_start()
oslo, rome = Sink(6000), Sink(6001)
feeds.play()
until(zero + 1)
must("latency", file("source"), "4s")
until(zero + (18.3 if CONTROL else 12.3))
must("latency", file("source"), "default")
until(zero + 36)
owed = feeds.between("a", zero + 5, zero + 11.9)
given(owed and owed <= set(feeds.shown(rome)), "Rome did not play the match")
lacking = len(owed - set(feeds.shown(oslo)))
logged = sum("latency" in gap["cause"] for gap in log("oslo", "gap"))
row = report("source", "--match", "final")["oslo"]
verdict(not lacking, f"Oslo lacks the match's last {lacking} frames, and logged {logged} gaps; its row has {row['unrecorded_seconds']} s unrecorded")

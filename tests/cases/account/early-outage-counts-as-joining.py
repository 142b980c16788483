#!/usr/bin/env python3
"""rome's right begins, and it plays. Four seconds later its edge is stopped for 10 s. The operator asks for two adjoining spans, cut at the stop.
Right outcome: their unrecorded seconds add up to those of the whole. With the argument `control`, the edge is stopped 8 s later."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

HOSTS = "source", "relay", "rome"

feed = frames(clip(42))
begins = int(time.time()) + 9
stops = begins + (12 if CONTROL else 4)
write(ONE_RELAY + f"""\
rome = {{ feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }}
[[rights]]
feeds = ["final"]
to = ["rome"]
from = {date(begins)}
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
rome = Sink(6001)
encode(feed, 5000)
until(stops)
if not rome.data:
    verdict(False, "could not judge: rome did not play at first")
stop("rome")
until(stops + 10)
start("rome")
until(begins + 30 + 24)
whole, first, second = (report("source", "--from", date(a), "--to", date(b))["rome"]
                        for a, b in ((begins, begins + 30), (begins, stops), (stops, begins + 30)))
verdict(abs(whole["unrecorded_seconds"] - first["unrecorded_seconds"] - second["unrecorded_seconds"]) < 0.6,
        f"rome has {whole['unrecorded_seconds']} s unrecorded in the whole, and {first['unrecorded_seconds']} + {second['unrecorded_seconds']} s "
        f"in its two parts; joining {whole['joining_seconds']} s, and {first['joining_seconds']} + {second['joining_seconds']} s")

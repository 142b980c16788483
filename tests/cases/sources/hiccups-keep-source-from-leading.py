#!/usr/bin/env python3
"""The only source's host stops for 150 ms in every second, which a latency of 1.2 s absorbs. The whole set is stopped and started again, as for an upgrade, and the stops go on.
Right outcome: the site plays again within 8 s. With the argument `control`, the set is not restarted."""
import signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import install, log, must, nodes, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.threads import in_background
from tests.rig.ts import frames

PAUSE = 0.15
write("""name = "cup"
[feeds.final]
sources = ["venue"]
input = "udp://127.0.0.1:5000"
outputs = "udp://127.0.0.1:6000"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
""")


def hiccup():
    while True:
        time.sleep(1 - PAUSE)
        venue = nodes["venue"]
        venue.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        venue.send_signal(signal.SIGCONT)


HOSTS = "venue", "relay", "oslo"
feed, sink = frames(clip(60)), Sink(6000)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sent = encode(feed)
playing(sink)
in_background(hiccup)
time.sleep(3)
if not CONTROL:
    stop("oslo", "relay", "venue")
    start(*HOSTS)
began = time.time() + 8
until(began + 18)
had, owed = got(sent, sink.data, began, began + 15)
leads = sum(line["event"] == "epoch" for line in log("venue"))
verdict(had > 0.9 * owed, f"from 8 to 23 s later, oslo played {had} of {owed} frames; the source has taken the lead {leads} times")

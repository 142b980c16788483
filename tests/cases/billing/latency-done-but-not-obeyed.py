#!/usr/bin/env python3
"""The API runs apart from the nodes, with `servers` and `status_ports`. It is asked for a latency that the feed's `encoder_delay` leaves no room for.
Right outcome: 409 `refused`, or 502 `partial`, since the feed does not take it. It is not `done`.
With the argument `control`, the API is beside the source."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.api import BESIDE_SOURCE, call
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(60)
plan = TWO_FEEDS.replace('5000" }', '5000", encoder_delay = "700ms" }')
plan += '[edges]\noslo = { feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
admin = begin(plan, BESIDE_SOURCE if CONTROL else 'servers = ["127.0.0.1:7000"]\nstatus_ports = ["127.0.0.1:7080"]')
encode(north, 5000)
playing(Sink(6000))
status, answer = call(admin, "latency", {"latency": "600ms", "feed": "north"})
time.sleep(10)
latency = ok(admin, "feed-status?feed=north")["latency_ms"]
listed = [control["latency_ms"] for control in ok(admin, "controls")["controls"]]
verdict(
    status in (409, 502) or latency == 600,
    f"the call gave {status} {answer['outcome']} with the notes {answer.get('notes')}; 10 s later `controls` has {listed} ms, and the feed is at {latency} ms",
)

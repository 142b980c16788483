#!/usr/bin/env python3
"""The final begins as the semi-final ends, on the same feed. The taker tv2 has only the semi-final, and gets no frame of the final.
Right outcome: tv2 was owed none of the final, so its availability there is empty.
With the argument `control`, the final begins 3 s later."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, rows, two_clips

north, _ = two_clips(70)
zero, decoder = int(time.time()) + 22, Sink(6000)
admin = begin(TWO_FEEDS + f"""[matches]
semi = {{ feeds = ["north"], from = {date(zero - 22)}, until = {date(zero)} }}
final = {{ feeds = ["north"], from = {date(zero + 3 * CONTROL)}, until = {date(zero + 10)} }}
[edges]
hub = {{ feeds.north.outputs = "srt://127.0.0.1:9000?mode=listener&site=tv2", status.listen = 7083 }}
[[rights]]
feeds = ["north"]
to = ["hub"]
[[rights]]
matches = ["semi"]
to = ["tv2"]
""")
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
sent = encode(north, 5000)
until(zero + 33)
given(got_frames(sent, decoder, zero - 5, zero)[0] > 60, "tv2 did not get the semi-final")
row = rows(admin, "match=final").get(("tv2", "north"), {})
verdict(
    row.get("availability_percent") is None,
    f"tv2's row of the final has {row.get('frames_played')} frames, {row.get('played_seconds')} s played, and the availability {row.get('availability_percent')}",
)

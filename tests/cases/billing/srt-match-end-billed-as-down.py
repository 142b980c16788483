#!/usr/bin/env python3
"""Oslo's decoder takes a match by SRT, with a latency of 2 s for a long way. Nothing fails, and the match ends at its planned time.
Right outcome: the decoder stays connected and gets every frame, so all are played, and no time is unrecorded.
With the argument `control`, Oslo's right is to the feed, and so outlasts the match."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, rows, two_clips

north, _ = two_clips(80)
zero, decoder = int(time.time()) + 18, Sink(6000)
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 15)} }}
[edges]
oslo = {{ feeds.north.outputs = "srt://127.0.0.1:9000?mode=listener&latency=2000", status.listen = 7083 }}
[[rights]]
{'feeds = ["north"]' if CONTROL else 'matches = ["final"]'}
to = ["oslo"]
""")
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
sent = encode(north, 5000)
until(zero + 40)
got, made = got_frames(sent, decoder, zero, zero + 15)
given(got > made - 20, f"the decoder got only {got} of {made} frames")
row = rows(admin, "match=final")["oslo", "north"]
verdict(
    row["frames_played"] >= got - 5 and row["unrecorded_seconds"] < 0.3,
    f"the decoder got {got} of {made} frames; the row has {row['frames_played']} played, {row['frames_missed']} missed, "
    f"{row['unrecorded_seconds']} s unrecorded and {row['availability_percent']}%",
)

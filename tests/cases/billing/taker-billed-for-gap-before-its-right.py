#!/usr/bin/env python3
"""The edge hub has the feed all day, and passes it on to the taker tv2, which has only the final.
The hub is cut off from 30 s before the kick-off until 6 s after it.
Right outcome: in the final's report tv2 has missed the frames of the final that its decoder lacks, as the hub has.
With the argument `control`, the cut begins 2 s before the kick-off, when tv2's right has begun."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, rows, two_clips

north, _ = two_clips(110)
zero, decoder = int(time.time()) + 45, Sink(6000)
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 15)} }}
[edges.hub]
status.listen = 7083
feeds.north.outputs = ["udp://127.0.0.1:6001", "srt://127.0.0.1:9000?mode=listener&site=tv2"]
[[rights]]
feeds = ["north"]
to = ["hub"]
[[rights]]
matches = ["final"]
to = ["tv2"]
""")
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
sent = encode(north, 5000)
playing(Sink(6001))
given(time.time() < zero - 25, "the start was too slow")
until(zero - (2 if CONTROL else 30))
firewall("udp dport 7000-7002 udp sport != 7000-7002 drop", "udp sport 7000-7002 udp dport != 7000-7002 drop")
until(zero + 6)
firewall()
until(zero + 39)
got, made = got_frames(sent, decoder, zero, zero + 15)
given(100 < got < made - 50, f"tv2's decoder got {got} frames")
report = rows(admin, "match=final")
row = report["tv2", "north"]
verdict(
    row["frames_missed"] <= made - got + 15,
    f"tv2's decoder lacks {made - got} of the final's {made} frames; its row has {row['frames_played']} played and "
    f"{row['frames_missed']} missed in {row['missed_seconds']} s, and the hub's has {report['hub', 'north']['frames_missed']} missed",
)

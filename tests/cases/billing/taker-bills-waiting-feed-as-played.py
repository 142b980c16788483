#!/usr/bin/env python3
"""Oslo's one decoder is on its channel, which shows the final. The semi-final, on another feed, only waits there.
Oslo's edge also passes the semi-final on to a taker, tv2.
Right outcome: Oslo's row of the semi-final has no frame played and its time as standby, since Oslo's decoder got none of it.
With the argument `control`, the edge serves no taker."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, rows, two_clips

final, semi = two_clips(70)
zero, decoder = int(time.time()) + 18, Sink(6000)
taker = "" if CONTROL else 'outputs = "srt://127.0.0.1:9000?mode=listener&site=tv2"'
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero - 18)}, until = {date(zero + 3600)} }}
semi = {{ feeds = ["south"], from = {date(zero)}, until = {date(zero + 15)} }}
[edges.oslo]
status.listen = 7083
channel.outputs = "udp://127.0.0.1:6000"
feeds.north = {{}}
feeds.south = {{ {taker} }}
[[rights]]
matches = ["final", "semi"]
to = ["*"]
""")
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6001"])
final, semi = encode(final, 5000), encode(semi, 5001)
until(zero + 38)
given(got_frames(final, decoder, zero, zero + 15)[0] > 300, "the channel did not show the final")
got, made = got_frames(semi, decoder, zero, zero + 15)
row = rows(admin, "match=semi")["oslo", "south"]
verdict(
    row["frames_played"] <= got + 5 and row["standby_seconds"] > 12,
    f"Oslo's decoder got {got} of the semi-final's {made} frames; its row has {row['frames_played']} played, "
    f"{row['standby_seconds']} s of standby and {row['availability_percent']}%",
)

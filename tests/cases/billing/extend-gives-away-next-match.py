#!/usr/bin/env python3
"""The semi-final has no `until`, and is on. The final follows on the same feed, and Rome has no right to it.
Extra time is called, so the operator extends the semi-final by 10 s. That is 20 s before the final's kick-off.
Right outcome: a match with no end has none to move, so the call is refused, as it is for the plan's last match. Either way Rome gets none of the final.
With the argument `control`, the semi-final is not extended."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import call
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(70)
now, decoder = int(time.time()), Sink(6000)
kick_off = now + 38
admin = begin(TWO_FEEDS + f"""[matches]
semi = {{ feeds = ["north"], from = {date(now)} }}
final = {{ feeds = ["north"], from = {date(kick_off)} }}
[edges]
rome = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[[rights]]
matches = ["semi"]
to = ["rome"]
""")
sent = encode(north, 5000)
playing(decoder)
given(time.time() < kick_off - 15, "the start was too slow")
until(kick_off - 20)
status = "nothing" if CONTROL else call(admin, "extend", {"match": "semi", "by": "10s"})[0]
until(kick_off + 13)
got, made = got_frames(sent, decoder, kick_off + 2, kick_off + 10)
end = next(match["until"] for match in ok(admin, "matches")["matches"] if match["name"] == "semi")
verdict(
    got == 0 and made > 150,
    f"`extend` gave {status}; the semi-final ends at {end}, and the final began at {date(kick_off)}; "
    f"Rome got {got} of the final's {made} frames from 2 to 10 s",
)

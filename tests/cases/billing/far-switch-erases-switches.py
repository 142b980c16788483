#!/usr/bin/env python3
"""Oslo's channel shows a match. A blackout is booked: a switch to the studio feed in 12 s, which is `done`.
Then the switch back is booked with two digits of the year swapped, for 2072. That is `done` too.
Right outcome: the second call is refused or only adds its switch, and the blackout takes place.
With the argument `control`, the second switch is for ten years from now."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import call
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import date, file, run, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

match, studio = two_clips(70)
now, decoder = time.time(), Sink(6000)
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
oslo = {{ channel.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[[rights]]
feeds = ["north", "south"]
to = ["oslo"]
""")
match, studio = encode(match, 5000), encode(studio, 5001)
playing(decoder)
blackout = int(time.time()) + 12
ok(admin, "switch", {"feed": "south", "sites": ["oslo"], "at": date(blackout)})
back = date(now + 3650 * 86400) if CONTROL else "2072-06-14T21:00:00Z"
status, _ = call(admin, "switch", {"feed": "north", "sites": ["oslo"], "at": back})
listed = run("controls", file("source"))[1].count("a switch of")
until(blackout + 12)
given(got_frames(match, decoder, blackout - 5, blackout)[0] > 60, "the match did not play before the blackout")
(shown, made), (covered, _) = (got_frames(sent, decoder, blackout + 2, blackout + 10) for sent in (match, studio))
verdict(
    shown == 0 and covered > made / 2,
    f"the second call gave {status}, and {listed} switches were then in force; "
    f"in the blackout the decoder got {shown} of the match's {made} frames, and {covered} of the studio's",
)

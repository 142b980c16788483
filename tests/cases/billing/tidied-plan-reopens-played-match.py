#!/usr/bin/env python3
"""The semi-final has no `until`, so it ends when a friendly kicks off on its feed. Rome, which has only the semi-final, goes dark, and the friendly is played.
The friendly is then taken out of the plan.
Right outcome: a match that has ended stays over, so Rome gets no more of the feed.
With the argument `control`, the semi-final has an `until`."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, got_frames, playing
from tests.rig.loopback.desk import date, run, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(70)
zero, decoder = int(time.time()) + 20, Sink(6000)
end = f", until = {date(zero)}" if CONTROL else ""
plan = TWO_FEEDS + f"""[edges]
rome = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
[[rights]]
matches = ["semi"]
to = ["rome"]
[matches]
semi = {{ feeds = ["north"], from = {date(zero - 20)}{end} }}
"""
admin = begin(plan + f'friendly = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 8)} }}\n')
sent = encode(north, 5000)
playing(decoder)
until(zero + 9)
given(gets(2, decoder) == [0], "the semi-final did not end")
write(plan)
code, _ = run("apply", "desk/cup.toml")
applied = time.time()
until(applied + 15)
got, made = got_frames(sent, decoder, applied + 5, applied + 13)
states = {match["name"]: match["state"] for match in ok(admin, "matches")["matches"]}
verdict(got == 0 and made > 150, f"`apply` gave {code}; the matches are then {states}, and Rome got {got} of {made} frames")

#!/usr/bin/env python3
"""The slate is up for 20 s of a match, as at half-time. Oslo is cut off for 10 s of that, and is back before it comes down.
So Oslo's decoder gets the same frames of the match as Rome's.
Right outcome: Oslo has no more missed time than Rome.
With the argument `control`, Oslo is not cut off."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import FPS, TWO_FEEDS, begin, ok, rows, two_clips

north, _ = two_clips(90)
slate, decoders = Path("slate.ts").absolute(), {"oslo": Sink(6000), "rome": Sink(6001)}
slate.write_bytes(clip(2, f"-c:v libx264 -preset ultrafast -g {FPS} -b:v 100k", rate=FPS, audio="-an"))
zero = int(time.time()) + 16
admin = begin(TWO_FEEDS.replace('5000" }', f'5000", slate = "{slate}" }}') + f"""[matches]
final = {{ feeds = ["north"], from = {date(zero)}, until = {date(zero + 30)} }}
[edges]
oslo = {{ listen = "127.0.0.1:7200", feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.north.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
[[rights]]
matches = ["final"]
to = ["oslo", "rome"]
""")
sent = encode(north, 5000)
until(zero + 4)
ok(admin, "slate", {"state": "on", "feed": "north"})
until(zero + 9)
if not CONTROL:
    firewall("udp dport 7200 drop", "udp sport 7200 drop")
until(zero + 19)
firewall()
until(zero + 24)
ok(admin, "slate", {"state": "off", "feed": "north"})
until(zero + 54)
got = {site: got_frames(sent, decoder, zero, zero + 30)[0] for site, decoder in decoders.items()}
given(got["rome"] > 150 and got["oslo"] > got["rome"] - 10, f"the decoders got {got} frames of the match")
report = rows(admin, "match=final")
times = {site: [report[site, "north"][f"{what}_seconds"] for what in ("played", "slate", "missed")] for site in decoders}
verdict(times["oslo"][2] < times["rome"][2] + 1, f"the decoders got {got} frames of the match; played, slate and missed seconds are {times}")

#!/usr/bin/env python3
"""Oslo's only output is its channel's, by SRT, and it serves no viewers. It also draws the studio feed, which only waits. Its decoder dies in a match.
Right outcome: no output takes any of its frames, so `/health` is 503.
With the argument `control`, Oslo has no right to the studio feed."""
import time
import urllib.error

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, two_clips
from tests.rig.loopback.viewers import open_url


def health():
    try:
        return open_url("http://127.0.0.1:7083/health").status
    except urllib.error.HTTPError as error:
        return error.code


match, studio = two_clips(70)
now = time.time()
begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
oslo = {{ channel.outputs = "srt://127.0.0.1:9000?mode=listener", status.listen = 7083 }}
[[rights]]
feeds = {["north"] if CONTROL else ["north", "south"]}
to = ["oslo"]
""")
decoder = spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000", "udp://127.0.0.1:6000"])
encode(match, 5000)
encode(studio, 5001)
playing(Sink(6000))
time.sleep(3)
given(health() == 200, "the edge was not healthy at first")
decoder.kill()
time.sleep(10)
answers = []
for _ in range(8):
    answers.append(health())
    time.sleep(1)
verdict(200 not in answers, f"from 10 to 18 s after the only decoder died, /health gave {answers}")

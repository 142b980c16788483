#!/usr/bin/env python3
"""Oslo's viewers watch its channel, which they get as the feed `channel`. A balancer asks `/health?feed=channel`.
Right outcome: a playing edge with a playlist passes.
With the argument `control`, viewers and balancer name the feed that the channel carries."""
import urllib.error

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, two_clips
from tests.rig.loopback.viewers import open_url


def ask(url):
    try:
        answer = open_url(url)
    except urllib.error.HTTPError as error:
        answer = error
    return answer.status, answer.read().decode().strip()


north, _ = two_clips(70)
name, decoder = "north" if CONTROL else "channel", Sink(6000)
begin(TWO_FEEDS + """[edges.oslo]
channel = { outputs = "udp://127.0.0.1:6000", feed = "north" }
viewers = { listen = "127.0.0.1:8080", tokens = ["for-the-viewers-of-oslo"] }
status.listen = 7083
""")
encode(north, 5000)
playing(decoder)
await_given("there was a playlist", lambda: ask(f"http://127.0.0.1:8080/for-the-viewers-of-oslo/feeds/{name}/live.m3u8")[0] == 200)
answers = [ask(f"http://127.0.0.1:7083/health?feed={name}") for _ in range(6) if gets(1, decoder)[0]]
verdict(any(status == 200 for status, _ in answers), f"while {name} played and had a playlist, its health was {set(answers)}")

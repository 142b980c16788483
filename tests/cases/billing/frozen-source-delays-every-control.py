#!/usr/bin/env python3
"""The source beside the API freezes, and the standby takes over. Once the API has turned to another server, an operator posts `slate on`.
Right outcome: the slate is up within 5.5 s.
With the argument `control`, that source is killed instead."""
import signal
import time
from pathlib import Path

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback.api import call
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import nodes, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import FPS, TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(90)
slate, decoder = Path("slate.ts").absolute(), Sink(6000)
slate.write_bytes(clip(2, f"-c:v libx264 -preset ultrafast -g {FPS} -b:v 100k", rate=FPS, audio="-an"))
spare = 'spare = { address = "127.0.0.1:7005", status.listen = 7085, feeds.north.input = "udp://127.0.0.1:5005" }'
plan = TWO_FEEDS.replace('5000" }', f'5000", slate = "{slate}" }}').replace('["source"]', '["source", "spare"]', 1)
admin = begin(plan.replace("[relays]", spare + "\n[relays]") + '[edges]\noslo = { feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n')
sent = encode(north, 5000, 5005)
playing(decoder)
nodes["source"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
await_given("the API turned to another server", lambda: call(admin, "grant", {"what": ["north"], "to": ["oslo"]})[0] == 200)
time.sleep(5)
posted = time.time()
ok(admin, "slate", {"state": "on", "feed": "north"})
took = time.time() - posted
until(posted + 17)
given(got_frames(sent, decoder, posted - 3, posted)[0] > 40, "the standby did not play the match")
verdict(
    got_frames(sent, decoder, posted + 5.5, posted + 15)[0] == 0,
    f"the call took {took:.1f} s, and {got_frames(sent, decoder, posted, posted + 15)[0] / FPS:.1f} s more of the match went out",
)

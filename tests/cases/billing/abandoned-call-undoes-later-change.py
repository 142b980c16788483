#!/usr/bin/env python3
"""The API names three servers, and the one that it uses dies. A booking system posts `slate on`, gets no answer within its 2 s, and hangs up.
An operator then runs `lockstep slate off`, which is done.
Right outcome: a call that got no answer can take effect only before every later change. So the match is on air, and not the slate.
With the argument `control`, no server dies."""
import json
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import connect
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import file, nodes, run, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import FPS, TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(70)
slate, decoder = Path("slate.ts").absolute(), Sink(6000)
slate.write_bytes(clip(2, f"-c:v libx264 -preset ultrafast -g {FPS} -b:v 100k", rate=FPS, audio="-an"))
plan = TWO_FEEDS.replace('5000" }', f'5000", slate = "{slate}" }}')
plan += '[edges]\noslo = { feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
admin = begin(plan, 'servers = ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7000"]')
sent = encode(north, 5000)
playing(decoder)
if not CONTROL:
    nodes["east"].kill()

booking = connect()
booking.request("POST", "/v1/slate", json.dumps({"state": "on", "feed": "north"}), {"Authorization": f"Bearer {admin}"})
booking.sock.settimeout(2)
try:
    heard = booking.getresponse().status
except TimeoutError:
    heard = "no answer"
booking.close()
code, said = run("slate", file("source"), "off", "--feed", "north")
given(code == 0 and "Done" in said, said)
done = time.time()
until(done + 17)
got, made = got_frames(sent, decoder, done + 7, done + 15)
order = [entry["summary"].split(",")[0].split(" (")[0] for entry in ok(admin, "history")["entries"] if "slate" in entry["summary"]]
verdict(got > made / 2, f"`slate on` gave {heard}, and then `slate off` was done; the log has {order}; 7 to 15 s later the decoder got {got} of the match's {made} frames")

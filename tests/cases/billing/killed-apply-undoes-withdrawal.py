#!/usr/bin/env python3
"""The API is killed a second into an `apply` with `force`, which waits for a host that is down. The caller gets no answer.
The API is started again, and the final is withdrawn from Rome, which is `done`.
Right outcome: the plan can take effect only before that withdrawal, so Rome gets no more of the final.
With the argument `control`, the API is killed only after it has answered."""
import contextlib
import shutil
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.api import BESIDE_SOURCE, call, serve
from tests.rig.loopback.decoders import Sink, got_frames, playing
from tests.rig.loopback.desk import date, nodes, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips
from tests.rig.threads import in_background

north, _ = two_clips(80)
now, decoder = time.time(), Sink(6000)
admin = begin(TWO_FEEDS + f"""[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
[edges]
rome = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
lima = {{ status.listen = 7084 }}
[[rights]]
matches = ["final"]
to = ["rome"]
""", BESIDE_SOURCE + '\nplan = "cup.toml"', leave_out=["lima"])
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
sent = encode(north, 5000)
playing(decoder)


def apply():
    with contextlib.suppress(OSError):
        call(admin, "apply", {"force": True})


in_background(apply).join(None if CONTROL else 1)
nodes["api"].kill()
nodes["api"].wait()
serve()
ok(admin, "withdraw", {"what": ["final"], "to": ["rome"]})
done = time.time()
until(done + 22)
got, made = got_frames(sent, decoder, done + 12, done + 20)
order = [entry["summary"].split(" (")[0] for entry in ok(admin, "history")["entries"][-2:]]
verdict(got == 0 and made > 150, f"the log ends with {order}; 12 to 20 s after the withdrawal Rome got {got} of {made} frames")

#!/usr/bin/env python3
"""Oslo's channel carries `studio`, by `channel.feed`. The operator changes that key to `final` and applies the plan, which lists oslo as `In force`.
Right outcome: the channel carries `final`, or `apply` lists oslo under `Restart`. With the argument `control`, oslo is restarted afterwards."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import await_start, deploy, run_in_one_line, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """oslo = { channel.outputs = "udp://127.0.0.1:6000", channel.feed = "%s", status.listen = 7082 }
[feeds.studio]
sources = ["source"]
input = "udp://127.0.0.1:5001"
"""
clips = frames(clip(50)), frames(clip(50, "-vf negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
decoder = Sink(6000)
start(*deploy(PLAN % "studio"))
await_start()
final, studio = encode(clips[0], 5000), encode(clips[1], 5001)
playing(decoder)
write(PLAN % "final")
code, said = run_in_one_line("apply", "desk/cup.toml")
if CONTROL:
    stop("oslo")
    start("oslo")
begins = time.time() + 10
time.sleep(15)
new, old = (got(sent, decoder.data, begins, begins + 3)[0] for sent in (final, studio))
verdict((new and not old) or "Restart" in said, f"apply said {said!r}; 10 s later, in 3 s, the decoder got {new} frames of final and {old} of studio")

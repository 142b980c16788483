#!/usr/bin/env python3
"""Oslo's channel carries the studio. A match on another feed, to which it had no right, is long over. The owner grants Oslo that feed in the plan,
runs `lockstep plan`, installs the folders and reloads. Right outcome: a grant takes nothing away, so the studio stays on.
With the argument `control`, the same plan is applied instead."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, must, start
from tests.rig.loopback.situations.channels import Feeds, match

feeds, now = Feeds(40, "a", "studio"), time.time()
PLAN = feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.feed = "studio", channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
{match("opener", "a", now - 900, now - 600)}
[[rights]]
to = "oslo"
feeds = %s
""")
start(*deploy(PLAN % ["studio"]))
await_start()
decoder = Sink(6000)
feeds.play()
playing(decoder)
time.sleep(3)
if CONTROL:
    apply(PLAN % ["studio", "a"])
else:
    for host in deploy(PLAN % ["studio", "a"]):
        must("reload", file(host))
time.sleep(10)
[after] = gets(3, decoder)
verdict(after, f"10 s after the grant, the decoder got {after} bytes in 3 s")

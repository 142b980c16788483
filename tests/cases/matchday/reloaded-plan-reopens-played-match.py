#!/usr/bin/env python3
"""Oslo has bought only the first match on a feed. That has no `until`, so the second's kick-off ends it. Once the second is over, the owner takes it out of the plan,
runs `lockstep plan`, installs the folders and reloads, as docs/configuration.md says.
Right outcome: "No grant, withdrawal or plan changes what has begun or ended", so Oslo gets nothing more.
With the argument `control`, the same plan is applied instead."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, must, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(50, "a")
zero = int(time.time()) + 8


def plan(second: str) -> str:
    return feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
{match("first", "a", zero)}{second}
[[rights]]
matches = ["first"]
to = "oslo"
""")


start(*deploy(plan(match("second", "a", zero + 5, zero + 10))))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 13)
if CONTROL:
    apply(plan(""))
else:
    for host in deploy(plan("")):
        must("reload", file(host))
until(zero + 28)
shown = feeds.shown(decoder)
given(feeds.between("a", zero, zero + 5) & set(shown), "the first match was not shown")
wrong = set(shown) & feeds.between("a", zero + 6, zero + 99)
verdict(not wrong, f"oslo got {len(wrong)} frames from after its match's end at 5 s: {feeds.told(shown, zero)}")

#!/usr/bin/env python3
"""A plan has 256 feeds from one source, of which one has an encoder. `plan` takes it, and the hosts run. The operator then moves
oslo's output to another port, and applies the plan.
Right outcome: a host or a plan may have 256 feeds, so the change is applied and the new port gets the feed.
With the argument `control`, the plan has 64 feeds."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip

FEEDS = 64 if CONTROL else 256


def plan(port):
    return f"""name = "cup"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
relay = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo = {{ takes = "f0", feeds.f0.outputs = "udp://127.0.0.1:{port}", status.listen = 7082 }}
[feeds]
""" + "".join(f'f{n} = {{ sources = "source", input = "udp://127.0.0.1:{5000 + n}" }}\n' for n in range(FEEDS))


old, new = Sink(6000), Sink(6001)
start(*deploy(plan(6000)))
await_start()
encode_clip(40, 5000)
playing(old)
write(plan(6001))
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(6)
at_old, at_new = gets(2, old, new)
verdict(code == 0 and at_new and not at_old,
        f"with {FEEDS} feeds `apply` exits {code}, saying {said[:110]!r}; 6 s later the old port gets {at_old} bytes in 2 s and the new one {at_new}")

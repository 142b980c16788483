#!/usr/bin/env python3
"""A plan adds a recording to feed b, which oslo's `allow_paths` does not allow. Oslo has no right to b yet, so `apply` lists it as `In force`.
A last-minute grant of b then says Done, but b stays dark at oslo's decoder, and `apply --check` still lists oslo as `In force`.
Right outcome: the decoder plays, or `apply` lists oslo as `Refused`.
With the argument `control`, the plan has no recording."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, log, order, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_FEEDS

a, b = Sink(6000), Sink(6001)
start(*deploy(TWO_FEEDS))
await_start()
encode_clip(30, 5000, 5001)
playing(a)
write(TWO_FEEDS if CONTROL else TWO_FEEDS.replace('"udp://127.0.0.1:6001"', '["udp://127.0.0.1:6001", "b.ts"]'))
applied = run_in_one_line("apply", "desk/cup.toml")[1]
order("grant", "b", "oslo")
time.sleep(10)
[got] = gets(2, b)
checked = run_in_one_line("apply", "desk/cup.toml", "--check")[1]
verdict(got or "Refused" in applied + checked,
        f"10 s after the grant, in 2 s the decoder got {got} bytes; `apply --check` says {checked[-60:]!r}; "
        f"oslo logged {[event['message'][:60] for event in log('oslo', 'reload_failed')]}")

#!/usr/bin/env python3
"""A plan gives rome a `listen` port that its firewall does not let through yet. That waits for a restart, and rome plays on. Then rome is upgraded on air.
The new process takes that port and gets no feed. The command says that the old version plays on, but that starts afresh with the new port too.
Right outcome: "if the new one fails or hangs before then, the old version plays on". It gives the new one up after 5 s, so the decoder waits for at most 7 s.
With the argument `control`, the firewall lets the port through."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import cut_off
from tests.rig.loopback.successors import upgrade

decoder = Sink(6001)
start(*deploy(plan(rome=', listen = "127.0.0.1:7010"')))
await_start()
encode_clip(50, 5000)
playing(decoder)
if not CONTROL:
    cut_off(7020)
apply(plan(rome=', listen = "127.0.0.1:7020"'))
time.sleep(2)
began = time.time()
_, said = upgrade(file("rome"))
time.sleep(20)
times = [began, *(at for at in decoder.times if at > began), time.time()]
dark = max(after - before for before, after in zip(times, times[1:]))
verdict(dark < 7, f"the decoder got nothing for {dark:.1f} s; the command said {said[-100:]!r}")

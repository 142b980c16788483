#!/usr/bin/env python3
"""By the plan, the edge rome is the only host of the site rome, and only oslo has a right. An operator runs `site oslo oslo rome`, without --force.
Right outcome: that moves a host between sites, so the command says so and needs --force, and rome gets nothing.
With the argument `control`, the site rome has a second host."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES

start(*deploy(TWO_SITES + 'twin = { site = "rome", status.listen = 7084 }\n' * CONTROL + '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n'))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(40, 5000)
playing(oslo)
done("on-air", file("source"))
code, said = run_in_one_line("site", KEY, file("source"), "oslo", "oslo", "rome")
time.sleep(6)
(leaked,) = gets(3, rome)
verdict(code != 0 and not leaked, f"site said {said[:80]!r}, and rome got {leaked} bytes in 3 s")

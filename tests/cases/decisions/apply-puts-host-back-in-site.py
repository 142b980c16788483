#!/usr/bin/env python3
"""The site rome has a second host, `van`, and no right yet. The operator anna takes the van out with `site`, which says `Done`. The owner, who does not know of that,
applies her plan with one more edge, without --force. Rome is then granted the feed.
Right outcome: to undo anna's change needs --force, so it holds, and the van gets nothing.
With the argument `control`, nothing is applied."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES

HOSTS = 'operators = ["anna"]\n' + TWO_SITES + 'van = { site = "rome", feeds.final.outputs = "udp://127.0.0.1:6002", status.listen = 7084 }\n'
RIGHTS = '[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n'
start(*deploy(HOSTS + RIGHTS))
await_start()
oslo, rome, van = Sink(6000), Sink(6001), Sink(6002)
encode_clip(50, 5000)
playing(oslo)
done("site", "desk/anna.operator-key", "127.0.0.1:7001", "rome", "rome", "--force")
write(HOSTS + "lima = {}\n" + RIGHTS)
said = "" if CONTROL else run_in_one_line("apply", "desk/cup.toml")[1]
done("grant", KEY, file("source"), "final", "rome")
playing(rome)
time.sleep(5)
(leaked,) = gets(3, van)
verdict(not leaked, f"apply said {said[:60]!r}, and the van got {leaked} bytes in 3 s")

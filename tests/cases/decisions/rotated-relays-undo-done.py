#!/usr/bin/env python3
"""A source and two relays keep the log. The keys of both relays are rotated by `plan`. The source is reloaded first, so the old keys are revoked and it seats itself,
and rome's right is withdrawn, which says `Done`. The relays are then reloaded with their new keys, while the source's line drops out for 6 s. No disk is lost or old.
Right outcome: the withdrawal holds, and rome gets nothing.
With the argument `control`, the line does not drop out."""
import os, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, install, must, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS
from tests.rig.loopback.sandbox import cut_off, firewall

start(*deploy(THREE_SITES_WITH_RIGHTS))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(80, 5000)
playing(oslo, rome)
done("on-air", file("source"))

for name in ("north", "south"):
    os.remove(f"desk/hosts/{name}/node.key")
must("plan", "desk/cup.toml")
install("source", "north", "south")
must("reload", file("source"))
time.sleep(3)
code, said = run_in_one_line("withdraw", KEY, file("source"), "final", "rome")
if not CONTROL:
    cut_off(7000)
for name in ("north", "south"):
    must("reload", file(name))
    time.sleep(3)
firewall()
time.sleep(22)
played, leaked = gets(3, oslo, rome)
if not played:
    cannot_judge("oslo does not play")
listed = run_in_one_line("controls", file("source"))[1]
verdict(code != 0 or (not leaked and "rome" not in listed),
        f"withdraw said {said.split(' It is')[0]!r}; now the source lists {listed[listed.rfind('the feed'):]!r}, and rome got {leaked} bytes in 3 s")

#!/usr/bin/env python3
"""The log was once renewed. Later all three servers lose their disks, and their rights files restore the plan's rights. Rome, which is switched off between its matches,
is then granted the feed, which says `Done`. It is started with its own disk.
Right outcome: the set works again from its files, and rome plays. It is given 40 s.
With the argument `control`, the log was never renewed."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, kill, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_RELAYS
from tests.rig.loopback.state_folders import restart_with_empty_disk

start(*deploy(TWO_RELAYS + 'oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
              'rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }\n[[rights]]\nfeeds = ["final"]\nto = ["oslo"]\n'))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(80, 5000)
playing(oslo)
done("on-air", file("source"))
if not CONTROL:
    done("keepers", file("source"), "--renew", "--key", KEY)
time.sleep(3)
stop("rome")
kill("source", "north", "south")
for name in ("source", "north", "south"):
    restart_with_empty_disk(name)
time.sleep(4)
done("grant", KEY, file("source"), "final", "rome")
time.sleep(2)
start("rome")
time.sleep(40)
of_oslo, of_rome = gets(3, oslo, rome)
if not of_oslo:
    cannot_judge("oslo does not play")
verdict(of_rome, f"40 s after its start rome got {of_rome} bytes in 3 s, and lists {run_in_one_line('controls', file('rome'))[1]!r}")

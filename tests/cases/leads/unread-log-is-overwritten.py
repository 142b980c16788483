#!/usr/bin/env python3
"""Before a match only the source runs, which is the set's one server. A withdrawal from rome says `Done`. At its next start the source may not read its file `decisions` for 3 s,
as when that belongs to another user. The operator mends that and restarts it. Then the edges start. No disk is lost or old, and no other command is given.
Right outcome: what was confirmed as saved is not lost, so rome gets nothing.
With the argument `control`, the file can always be read."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS, without_relays
from tests.rig.loopback.state_folders import start_unable_to_read


def entries():
    return len(run("history", file("source"))[1].splitlines())


deploy(without_relays(THREE_SITES_WITH_RIGHTS))
start("source")
await_start()
done("withdraw", KEY, file("source"), "final", "rome")
before = entries()
stop("source")
start_unable_to_read("source", "decisions", 0 if CONTROL else 3)
time.sleep(3)
stop("source")
start("source", "oslo", "rome")
oslo, rome = Sink(6000), Sink(6001)
encode_clip(30, 5000)
playing(oslo)
time.sleep(5)
(leaked,) = gets(3, rome)
verdict(not leaked, f"the log had {before} entries and now has {entries()}; the withdrawn site got {leaked} bytes in 3 s")

#!/usr/bin/env python3
"""A set's only server is its source. Its log has grown past 1.9 MB, here by large groups. Rome's right is then withdrawn, which says `Done`.
The source loses its state folder and restarts, with its own key. Both edges run all the time.
Right outcome: a `Done` of an only server is at an edge too, so the source gets its log back, lists no right of Rome's, and takes commands.
With the argument `control`, the groups are small."""
import os, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SITES, without_relays
from tests.rig.loopback.state_folders import restart_with_empty_disk

start(*deploy(without_relays(TWO_SITES) + '[[rights]]\nfeeds = ["final"]\nto = ["oslo", "rome"]\n'))
await_start()
oslo, rome = Sink(6000), Sink(6001)
encode_clip(100, 5000)
playing(oslo, rome)
for group in range(16):
    done("group", KEY, file("source"), f"region-{group}", *(f"public-viewing-{group}-{site}" for site in range(5 if CONTROL else 2000)), "--force")
done("withdraw", KEY, file("source"), "final", "rome")
time.sleep(5)
size = os.path.getsize("hosts/source/node.state/decisions")
given(CONTROL or size > 1_900_000, f"the log has only {size} bytes")
restart_with_empty_disk("source")
time.sleep(8)
code, said = run_in_one_line("on-air", file("source"))
listed = [line for line in run("controls", file("source"))[1].splitlines() if "is granted" in line]
verdict(code == 0 and "rome" not in str(listed), f"with a file of {size} bytes, the source lists {listed}, Oslo and Rome got {gets(2, oslo, rome)} bytes, and on-air said {said[:150]!r}")

#!/usr/bin/env python3
"""Source `a` has the main encoder and a backup encoder as its legs, and the standby has the main one. `a`'s main leg fails for 0.4 s,
just before a keyframe of the backup. The standby lends its input all the while, but `a` cuts to the backup after 300 ms all the same.
Right outcome: a time that the other source's input fills is no silence (docs/inputs-outputs.md, Two legs), so the site plays the
main encoder throughout. With `control` the leg fails for 0.2 s."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, stretches
from tests.rig.loopback.small_set import Set

main, backup, standby = Leg(5000), Leg(5002), Leg(5004)
nodes = Set({"a": [main, backup], "b": [standby]})
time.sleep(2)
Encoder(Stream(1, size=1500), main, standby)
time.sleep(0.3)
second = Encoder(Stream(2, size=1500, first_stamp=9000000), backup)
nodes.await_playing()
second.await_keyframe()
time.sleep(0.85)
main.is_cut = True
time.sleep(0.2 if CONTROL else 0.4)
main.is_cut = False
time.sleep(6)
runs = [f"{run[0].stream}:{run[0].number}-{run[-1].number}" for run in stretches(nodes.shown())]
cuts = len(desk.log("a", "leg_changed"))
verdict(len(runs) == 1 and not cuts, f"the source cut {cuts} times, and the site played {', '.join(runs)}")

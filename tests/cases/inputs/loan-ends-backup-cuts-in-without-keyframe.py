#!/usr/bin/env python3
"""Source `a` has the main encoder and a backup encoder as its legs, and the standby has the main one. Several times `a`'s main leg fails,
and the standby lends its input. A moment later the standby's input fails too, as when one fault spreads. Then both return.
Right outcome: the site keeps the main encoder while the loan lasts, and the backup begins at a keyframe.
With `control` the standby's input fails together with the leg."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, stretches
from tests.rig.loopback.small_set import Set

main, backup, standby = Leg(5000), Leg(5002), Leg(5004)
nodes = Set({"a": [main, backup], "b": [standby]})
time.sleep(2)
first = Encoder(Stream(1, size=1500), main, standby)
time.sleep(0.3)
second = Encoder(Stream(2, size=1500, first_stamp=9000000), backup)
nodes.await_playing(2)
last_lent = []
for after in (0.2, 0.3, 0.4, 0.5, 0.25):
    first.await_keyframe()
    time.sleep(after)
    main.is_cut = True
    time.sleep(0 if CONTROL else 1.4)
    standby.is_cut = True
    last_lent.append(first.stream.made - 1)
    time.sleep(1.5)
    main.is_cut = standby.is_cut = False
    time.sleep(3.5)
runs = stretches(nodes.shown())
cuts = [(before[-1].number, run[0].number) for before, run in zip(runs, runs[1:]) if (before[0].stream, run[0].stream) == (1, 2)]
given(len(cuts) == len(last_lent), f"the site cut to the backup {len(cuts)} times")
bare = [begins for _, begins in cuts if begins % 50]
left = [lent - ended for (ended, _), lent in zip(cuts, last_lent) if lent - ended > 3]
verdict(not bare and not left, f"of {len(cuts)} cuts, {len(bare)} began without a keyframe {bare}, and {len(left)} left the loan early, by {left} pictures")

#!/usr/bin/env python3
"""A leader and its standby run the last release, with an encoder each. The standby is upgraded, and then the leader. The old program hands no lead over,
so the standby takes it, and every site loses frames and is cut to the other encoder.
Right outcome: the site stays on the leader's encoder and misses no frame.
With the argument `control`, the set runs this release from the start."""
import os, time

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict

os.environ["LAST"] = other_program("LAST", "commit 4bfc606f")

from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, stretches
from tests.rig.loopback.small_set import Set, leader
from tests.rig.loopback.successors import must_upgrade

main, backup, program = Leg(5000), Leg(5002), case.BIN
Encoder(Stream(1, group=10), main)
Encoder(Stream(2, group=10, first_stamp=9999999), backup)
case.BIN = program if CONTROL else os.environ["LAST"]
cup = Set({"a": [main], "b": [backup]})
cup.await_playing()
case.BIN = program
must_upgrade("b.toml")
time.sleep(5)
given(leader() == "a", "the standby led at first")
zero = time.time()
must_upgrade("a.toml")
time.sleep(5)
runs = stretches(picture for picture in cup.shown() if picture.at > zero)
verdict(len(runs) == 1, "the site played " + ", then ".join(f"pictures {run[0].number}-{run[-1].number} of encoder {run[0].stream}" for run in runs))

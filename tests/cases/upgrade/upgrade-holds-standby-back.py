#!/usr/bin/env python3
"""A leader and its standby have an encoder each. The leader's encoder dies a second after `lockstep upgrade` is given there. The standby has been told to
wait for the new program, and does so though the leader has no input. Every site is dark for over a second more, and logs only a part of that as gaps.
Right outcome: the standby takes over as fast as at any other time, at its next keyframe.
With the argument `control`, there is no upgrade."""
import threading, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.desk import report, until
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set, leader
from tests.rig.loopback.successors import must_upgrade

main, backup = Leg(5000), Leg(5002)
Encoder(Stream(1, group=10), main)
Encoder(Stream(2, group=10, first_stamp=9999999), backup)
cup = Set({"a": [main], "b": [backup]})
cup.await_playing()
given(leader() == "a", "the standby led at first")
zero, before = time.time(), cup.frames_in_gaps()
threading.Timer(1, setattr, (main, "is_cut", True)).start()
if not CONTROL:
    must_upgrade("a.toml")
until(zero + 25)
shown = [picture for picture in cup.shown() if picture.at > zero]
given(shown[-1].stream == 2, "the standby never took over")
pause, row = max(b.at - a.at for a, b in zip(shown, shown[1:])), report("b")["oslo"]
verdict(pause < 0.7, f"the decoder was dark for {pause:.2f} s, or {round(pause * 50) - 1} frames; the site logged {cup.frames_in_gaps() - before}, "
                     f"and its row has {row['frames_missed']} frames or {row['missed_seconds']} s missed, and {row['no_input_seconds']} s without input")

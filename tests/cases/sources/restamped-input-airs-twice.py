#!/usr/bin/env python3
"""One encoder's pictures reach the standby 8 s late, through a muxer whose stamps are 2.5 s from the leader's. No `encoder_delay` is stated. Both sources
die, and the standby returns. Its input returns some 3 s later, just after one of the pictures that the last beacon has as samples, a second apart.
Right outcome: no picture airs twice. In `control` the input returns 0.4 s earlier, and so begins with a sample."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, stretches
from tests.rig.loopback.small_set import Set, leader

leaders, standbys = Leg(5000), Leg(5002, delay=8)
cup = Set({"a": [leaders], "b": [standbys]})
time.sleep(2)
Encoder(Stream(1, group=15, size=600), leaders)
Encoder(Stream(1, group=15, size=600, first_stamp=126000 + 225000), standbys)
time.sleep(12.3)
given(leader() == "a", "the standby led at first")
desk.kill("a", "b")
standbys.is_cut = True
desk.start("b")
time.sleep(2)
last = cup.shown()[-1].number
desk.until(Encoder.sent[1, last - (268 if CONTROL else 248)][0] + standbys.delay)
standbys.is_cut = False
time.sleep(12)
numbers = [picture.number for picture in cup.shown()]
runs = [(run[0].number, run[-1].number) for run in stretches(cup.shown())]
given(numbers[-1] > last, "the standby did not take over")
verdict(len(numbers) == len(set(numbers)), f"{len(numbers) - len(set(numbers))} pictures aired twice; the site played {runs}")

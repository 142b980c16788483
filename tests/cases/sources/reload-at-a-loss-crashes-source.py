#!/usr/bin/env python3
"""A source merges two RTP legs. A reload replaces the first by a new one, which is 1.5 s behind. Just then the leg that stays loses
70 ms of datagrams. That is tried up to five times.

Right outcome: the source runs on, and the site loses only the few pictures that no leg had. In `control` no leg loses anything."""
import time

from tests.rig.case import main
from tests.rig.loopback.desk import nodes
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


def check(control):
    old, stays, new = Leg(5000), Leg(5002, delay=0.005), Leg(5004, delay=1.5)
    Encoder(Stream(1), old, stays, new)
    cup = Set({"a": [old, stays]})
    cup.await_playing()
    for reloads in range(1, 6):
        cup.write_source("a", [new, stays])
        stays.is_cut = not control
        cup.hang_up("a")
        time.sleep(0.07)
        stays.is_cut = False
        time.sleep(3)
        if nodes["a"].poll() is not None:
            break
        cup.reload("a", [old, stays])
        time.sleep(3)
    code, dark = nodes["a"].poll(), time.time() - cup.sinks["oslo"].times[-1]
    state = "runs" if code is None else f"ended with code {code}"
    return code is None and dark < 1, f"after {reloads} such reloads the source {state}, and the site's last output is {dark:.1f} s old"


main(check)

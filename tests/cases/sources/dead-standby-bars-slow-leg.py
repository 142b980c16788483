#!/usr/bin/env python3
"""The leader has two legs of one encoder, and the second is 1.5 s behind. The standby and one of the two relays share a machine, which dies.
That costs nothing. 10 s later the leader's first leg fails. Its second works throughout, and nothing is split.

Right outcome: the site pauses, and goes on from the second leg. In `control` the relay outlives the standby."""
import time

from tests.rig.case import main
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


def check(control):
    fast, slow, standbys = Leg(5000), Leg(5004, delay=1.5), Leg(5002)
    Encoder(Stream(1), fast, slow, standbys)
    cup = Set({"a": [fast, slow], "b": [standbys]}, relays=("r", "s"))
    cup.await_playing(6)
    desk.kill(*("b" if control else "bs"))
    time.sleep(10)
    fast.is_cut = True
    time.sleep(20)
    played = sum(picture.at > time.time() - 10 for picture in cup.shown())
    said = desk.run("status", "a.toml")[1].splitlines()[0]
    return played > 400, f"the site played {played} of the 500 pictures of 10 to 20 s after the leg failed; the leader says {said!r}"


main(check)

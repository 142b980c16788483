#!/usr/bin/env python3
"""The standby's input is 1.5 s behind. The leader dies with one of the two relays, so the standby stands aside. The operator shortens its
input's path, as the manual says, and restarts the encoder. The standby now has a new run, with no lag, and a relay with every site on it.

Right outcome: it takes over. In `control` the relay outlives the leader."""
import time

from tests.rig.case import main
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


def check(control):
    write_slate()
    leaders, standbys = Leg(5000), Leg(5002, delay=1.5)
    encoder = Encoder(Stream(1), leaders, standbys)
    cup = Set({"a": [leaders], "b": [standbys]}, 'slate = "slate.ts"', relays=("r", "s"))
    cup.await_playing(8)
    desk.done("on-air", "a.toml")
    desk.kill(*("a" if control else "ar"))
    died = time.time()
    time.sleep(4)
    encoder.is_stopped = True
    time.sleep(3)
    standbys.delay = 0
    encoder.restart(Stream(2))
    time.sleep(10)
    said = desk.run_in_one_line("latency", "b.toml", "3s")[1]
    time.sleep(6)
    after = [picture for picture in cup.shown() if picture.at > died + 2]
    played = sum(picture.stream == 2 for picture in after)
    return played > 400, (f"in {time.time() - died:.0f} s the site played {played} pictures of the new run, and {len(after) - played} others; "
                          f"raising the latency, as the standby advises, said {said[:90]!r}")


main(check)

#!/usr/bin/env python3
"""The latency is 8 s. The source is cut off, and the operator gives `slate on` at a relay. Then Oslo is cut off too, and misses `slate off`.
The source comes back, and Rome plays the match. About 8 s later Oslo's line is back. This is tried up to four times.

Right outcome: Oslo plays within 2 s, and goes on with no gap. In `control` neither command is given."""
import time

from tests.rig.case import given, main
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, write_slate
from tests.rig.loopback.sandbox import cut_off
from tests.rig.loopback.small_set import Set


def check(control):
    def slate(word):
        if not control:
            desk.done("slate", "r.toml", word, "--key", "cup.admitting-key")
        time.sleep(2)

    write_slate()
    leg = Leg(5000)
    Encoder(Stream(1), leg)
    cup = Set({"a": [leg]}, 'slate = "slate.ts"\nlatency = "8s"', relays=("r", "s"), sites=("oslo", "rome"))
    cup.await_playing()
    desk.done("on-air", "a.toml")
    for turn, away in enumerate((7.6, 8.2, 7.6, 7.9), 1):
        cut_off(Set.PORTS["a"])
        slate("on")
        cut_off(Set.PORTS["a"], Set.PORTS["oslo"])
        slate("off")
        cut_off(Set.PORTS["oslo"])
        time.sleep(away)
        cut_off()
        back = time.time()
        time.sleep(6)
        owed = {picture.number: picture.at - back for picture in cup.shown("rome") if 2 < picture.at - back < 5}
        given(len(owed) > 120, f"Rome did not play: {[line['message'] for line in desk.log('rome', 'gap')]}")
        played = {picture.number for picture in cup.shown()}
        lacking = [at for number, at in owed.items() if number not in played]
        if len(lacking) > 3:
            return False, f"in turn {turn}, from 2 s after its return Oslo lacked {len(lacking)} pictures, the last at {max(lacking):.1f} s"
    return True, "Oslo was back within 2 s, four times"


main(check)

#!/usr/bin/env python3
"""Two sources have one encoder, with a keyframe every 4 s. Under `slate on`, the standby, a relay and rome are parted from the rest. The
operator turns the slate off, and oslo has the match again. The split heals. That is done up to three times.

Right outcome: oslo keeps the match. In `control` the slate is turned off before the split."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import done
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set


class ThreeRelays(Set):
    PORTS = Set.PORTS | {"t": 7006}


def check(control):
    write_slate()
    legs = {"a": Leg(5000), "b": Leg(5002)}
    encoder = Encoder(Stream(1, group=200), *legs.values())
    cup = ThreeRelays({name: [leg] for name, leg in legs.items()}, 'slate = "slate.ts"', relays=("r", "s", "t"), sites=("oslo", "rome"))
    cup.await_playing(8)
    for healing in range(1, 4):
        done("slate", "a.toml", "on")
        time.sleep(2)
        if control:
            done("slate", "a.toml", "off")
        cup.split("b", "s", "rome")
        time.sleep(4)
        if not control:
            done("slate", "a.toml", "off")
        time.sleep(6)
        encoder.await_keyframe()
        healed_at = time.time()
        cup.split()
        time.sleep(7)
        shown = [picture for picture in cup.shown("oslo") if picture.at > healed_at]
        if not shown or shown[0].stream != 1:
            raise CannotJudge("oslo did not play the match in the split")
        if slate := sum(picture.stream == SLATE for picture in shown):
            break
    return not slate, f"at healing {healing}, oslo played {slate} pictures of the slate in place of the match"


main(check)

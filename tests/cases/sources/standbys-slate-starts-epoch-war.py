#!/usr/bin/env python3
"""Two sources have one encoder and name a slate, but the leader's clip is missing, which it logs and runs with. The encoder stops for 8 s.
The standby takes the lead with its slate. The leader, which has neither input nor slate, takes it back, and so on many times a second.

Right outcome: the lead passes once, and the site plays the standby's slate. In `control` the leader has its clip."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.desk import log
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader


class OwnClips(Set):
    def _source_file(self, name):
        return f'{super()._source_file(name)}slate = "{name}.ts"'


def check(control):
    for name in "ab" if control else "b":
        write_slate(f"{name}.ts")
    legs = {"a": Leg(5000), "b": Leg(5002)}
    encoder = Encoder(Stream(1), *legs.values())
    cup = OwnClips({name: [leg] for name, leg in legs.items()})
    cup.await_playing(8)
    if leader() != "a":
        raise CannotJudge("the standby led at first")
    encoder.is_stopped = True
    time.sleep(8)
    encoder.is_stopped = False
    back_at = time.time()
    time.sleep(15)
    epochs = sum(len(log(name, "epoch")) for name in legs) - 1
    shown = cup.shown()
    slate = sum(picture.stream == SLATE for picture in shown)
    back = min((picture.at - back_at for picture in shown if picture.stream == 1 and picture.at > back_at), default=99)
    return epochs < 6 and slate > 200 and back < 4, (
        f"the sources opened {epochs} epochs; the site played {slate} pictures of the slate, logged {cup.frames_in_gaps()} frames as gaps, "
        f"and had the match {back:.1f} s after the encoder's return")


main(check)

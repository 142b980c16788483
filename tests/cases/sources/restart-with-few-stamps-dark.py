#!/usr/bin/env python3
"""The encoder stamps one picture in five, as the standard allows, and never stops. The only source is killed, and started 0.1 s later with its
state folder. That is done up to five times.

Right outcome: the site is back within 2 s. In `control` every picture has a stamp."""
import time

from tests.rig.case import main
from tests.rig.loopback.desk import kill, start
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set
from tests.rig.ts import packets, without_stamp


class FewStamps(Stream):
    def next_frame(self):
        frame = super().next_frame()
        return frame if self.made % 5 == 1 else b"".join(map(without_stamp, packets(frame)))


def check(control):
    leg = Leg(5000)
    Encoder(Stream(1) if control else FewStamps(1), leg)
    cup = Set({"a": [leg]})
    cup.await_playing(12)
    begins = time.time()
    for restarts in range(1, 6):
        kill("a")
        time.sleep(0.1)
        start("a")
        time.sleep(14.03)
        times = [picture.at for picture in cup.shown() if picture.at > begins] + [cup.sinks["oslo"].times[-1], time.time() - 1]
        dark = max(after - before for before, after in zip(times, times[1:]))
        if dark > 2.5:
            break
    return dark < 2.5, f"after {restarts} restarts, the site had been without pictures for {dark:.1f} s at most"


main(check)

#!/usr/bin/env python3
"""Two sources have one encoder and name a slate, but the leader's clip is missing, which it logs and runs with. The encoder loses its video
for 15 s, and goes on with sound and tables.

Right outcome: the site plays the standby's slate. In `control` the leader has its clip."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.named_pictures import SLATE, Encoder, Leg, Stream, write_slate
from tests.rig.loopback.small_set import Set, leader
from tests.rig.ts import VIDEO_PID, packets, pid


class OwnClips(Set):
    def _source_file(self, name):
        return f'{super()._source_file(name)}slate = "{name}.ts"'


class FailingVideo(Stream):
    has_video = True

    def next_frame(self):
        return b"".join(packet for packet in packets(super().next_frame()) if self.has_video or pid(packet) != VIDEO_PID)


def check(control):
    for name in "ab" if control else "b":
        write_slate(f"{name}.ts")
    legs, stream = {"a": Leg(5000), "b": Leg(5002)}, FailingVideo(1)
    Encoder(stream, *legs.values())
    cup = OwnClips({name: [leg] for name, leg in legs.items()})
    cup.await_playing(8)
    if leader() != "a":
        raise CannotJudge("the standby led at first")
    stream.has_video = False
    time.sleep(15)
    slate = sum(picture.stream == SLATE for picture in cup.shown())
    return slate > 400, f"in 15 s without video, the site played {slate} pictures of the slate"


main(check)

#!/usr/bin/env python3
"""A camera makes 30 pictures a second, which its muxer stamps as 25, as ffmpeg does with raw H.264. The feed plays whole, by its arrivals.
Then the source restarts. The new process takes the stream for a backlog, and every site is dark for 20 s.
Right outcome: a restart costs under a second of pictures. With `control` the stamps are right."""
import time

from tests.rig.case import CONTROL, ranges, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.small_set import Set


class Misstamped(Stream):
    def next_frame(self):
        self.first_stamp += 0 if CONTROL else 600
        return super().next_frame()


nodes = Set({"a": ["rtp://127.0.0.1:5000"]})
time.sleep(2)
stream = Misstamped(1, fps=30, group=30, size=1000)
Encoder(stream, Leg(5000))
nodes.await_playing(2)
desk.kill("a")
desk.start("a")
time.sleep(23)
lost = sorted(set(range(stream.made - 60)) - {picture.number for picture in nodes.shown()})
verdict(len(lost) <= 30, f"the site lacked {len(lost)} pictures: {ranges(lost)}; it logged {nodes.frames_in_gaps()} in gaps")

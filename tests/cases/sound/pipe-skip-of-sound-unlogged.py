#!/usr/bin/python3 -B
"""A live writer of a feed with sound alone opens a source's pipe with a backlog of 6 s, so the source skips what waits.
Right outcome: the 4 s that are skipped are logged as a gap, as the manual says. With `control` the feed has pictures too."""
import os, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play
from tests.rig.ts import frames

data = clip(14) if CONTROL else clip(14, video="-vn", mux="-pes_payload_size 0")
feed = frames(data)
os.mkfifo("in.ts")
rig = Chain("./in.ts")
time.sleep(2)
with open("in.ts", "wb", buffering=0) as pipe:
    pipe.write(b"".join(data for t, data in feed if t < 6))
    play([one for one in feed if one[0] >= 6], pipe.write)
time.sleep(2)
missing = 1 - len(rig.sink.data) / len(data)
if VERBOSE:
    rig.show()
verdict(rig.alive() and missing > .2 and rig.gaps("damaged") > 100, f"{missing:.0%} of the stream was skipped, and the edge logged {rig.gaps('damaged')} frames as gaps")

#!/usr/bin/env python3
"""A leading source and its standby have RTP inputs from an encoder each. The leader is upgraded on air a few times. The standby takes its short silence
for a death and takes the lead, so every site loses frames and is cut to the other encoder. With no standby, the same upgrade costs nothing.
Right outcome: the site misses no frame.
With the argument `control`, there is no standby."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import await_end, encode_rtp
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

MUX = "-omit_video_pes_length 0"
feed = frames(clip(26, mux=MUX))
other = frames(clip(26, "-vf hue=h=190 -c:v libx264 -preset ultrafast -g 30 -b:v 500k", MUX + " -output_ts_offset 5000"))
chain = Chain("rtp://127.0.0.1:5000", edits={"edge": {":6000": ":6000?late=1s"}})
if not CONTROL:
    chain.add_standby()
time.sleep(2)
zero = time.time() + 0.1
sent = encode_rtp(feed, 5000, zero)
encode_rtp(other[:-60], 5002, zero + 0.5)
time.sleep(6)
if chain.nodes.get("standby") and chain.log("standby", "epoch"):
    verdict(False, "could not judge: the standby led before the upgrade")
# Whether the standby gets in first depends on when its encoder's next keyframe comes.
for _ in range(3):
    must_upgrade("source.toml")
    time.sleep(1.3)
await_end(sent, feed)

result = chain.finish(sent, 0)
pause = max(after - before for before, after in zip(chain.sink.times, chain.sink.times[1:]))
missed = chain.gaps() - chain.excused()
verdict(not missed and pause < 0.5,
        f"the site logged {missed} missed frames, and its decoder had a pause of {pause:.2f} s; it lacks {len(result.missing)} of the first encoder's {result.sent} pictures")

#!/usr/bin/python3 -B
"""Two senders bring one stream to one RTP port. The second starts later, but is 1.5 s ahead of the first, which then stops.
Right outcome: the leap is logged as a hole. With `control` the second sender is 1.5 s behind."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(14, mux="-omit_video_pes_length 0"))
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(1)
later(0, lambda: play(feed[:180], rtp(udp())))
time.sleep(3 + (1.5 if CONTROL else -1.5))
play(feed[90:], rtp(udp(), 8, 9000))
result = rig.finish(feed)
verdict(rig.alive() and len(result.missing) < 100 and (rig.holes() > 0 or len(result.missing) <= rig.gaps() + 2),
        f"the decoder lacks {len(result.missing)} of {result.sent} pictures; {rig.gaps()} are logged as gaps")

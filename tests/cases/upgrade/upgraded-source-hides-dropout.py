#!/usr/bin/env python3
"""The RTP link from the encoder to a feed's only source drops out five times, for 0.5 s or 2 s, and the source is upgraded in or beside each dropout.
The new process numbers on as if nothing was lost. So pictures vanish at every site with no gap in the log, and the report does not bill them.
Right outcome: the edge logs, and the report bills, as many frames as the recording lacks.
With the argument `control`, there are no upgrades."""
import json
import time
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import lacking_pictures
from tests.rig.loopback.desk import until
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.successors import upgrade
from tests.rig.threads import in_background
from tests.rig.ts import frames

# Each dropout's start and length, and how long after its start the source hands over.
DROPOUTS = (4, 2, 1.5), (12, 0.5, 0), (20, 0.5, 0.5), (28, 2, 1.8), (36, 2, 1.65)
HANDS_OVER_AFTER = 1.65
feed = frames(clip(42, mux="-omit_video_pes_length 0"))
chain = Chain("rtp://127.0.0.1:5000", outputs=["match.ts"])
zero, link = time.time(), udp()


def carry(datagram):
    if not any(0 <= time.time() - zero - start < length for start, length, _ in DROPOUTS):
        link(datagram)


encoder = in_background(play, feed, rtp(carry))
for start, _, after in () if CONTROL else DROPOUTS:
    until(zero + start + after - HANDS_OVER_AFTER)
    upgrade("source.toml")
encoder.join()
time.sleep(13)

lacking = len(lacking_pictures(feed, Path("match.ts").read_bytes()))
logged = chain.gaps() - chain.excused()
billed = json.loads(sh(f"'{case.BIN}' report source.toml --json 2>/dev/null"))["sites"][0]["frames_missed"]
verdict(min(logged, billed) >= lacking - 10, f"the recording lacks {lacking} pictures; the edge logged {logged}, and the report bills {billed}")

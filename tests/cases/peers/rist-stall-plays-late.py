#!/usr/bin/python3 -B
"""The link from ristsender to a RIST input (buffer 1 s) stalls for 1.5 s, and then delivers what it held, in order, as a radio link does.
Right outcome: what is overdue is skipped and logged, and the rest plays on time. With `long` the stall lasts 3 s, and with `control` 0.8 s."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.slow_path import SlowPath
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(16, "-c:v libx264 -preset ultrafast -g 60 -b:v 2M", "-omit_video_pes_length 0", rate=60))
rig = Chain("rist://@127.0.0.1:5100")
path = SlowPath(5200, spacing=.0002)
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", "rist://127.0.0.1:5200"])
time.sleep(2)
stall = .8 if CONTROL else 3 if "long" in sys.argv else 1.5
later(5, lambda: setattr(path, "held_until", time.time() + stall))
result = rig.finish(play(feed, udp(4000)), 3)
delays = sorted(result.delays.values())
late = [delay for delay in delays if delay > delays[len(delays) // 2] + 100]
verdict(rig.alive() and not late and len(result.missing) <= rig.gaps() + 1,
        f"{len(late)} frames were over 100 ms late; {result}; the edge logs gaps of {rig.gaps()}")

#!/usr/bin/env python3
"""One encoder feeds two legs of raw UDP, the second 2 s behind. The first dies at 6 s, so the second takes over. From 10 s the first is back for
1.5 s, which is too short to get the lead, and dies again. The second is whole throughout.

Right outcome: the pictures keep their pace. With `control` the first leg stays dead."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
rig = Chain(input=["udp://127.0.0.1:5000", "udp://127.0.0.1:5002"])
time.sleep(2)
fast = [one for one in feed if one[0] < 6 or (10 < one[0] < 11.5 and not CONTROL)]
later(0, lambda: play(fast, udp()))
time.sleep(2)
sent = play(feed, udp(5002))
result = rig.finish(sent)
off = {n: round(delay - 1200) for n, delay in result.delays.items() if n > 240 and abs(delay - 1200) > 100}
left = sorted(sent[n][0] + result.delays[n] / 1000 for n in off) or [0]
verdict(rig.alive() and len(result.delays) > 400 and not off,
        f"{len(off)} pictures are over 100 ms off their pace, by up to {min(off.values(), default=0)} ms, and left within {(left[-1] - left[0]) * 1000:.0f} ms")

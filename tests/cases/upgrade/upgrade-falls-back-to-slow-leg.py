#!/usr/bin/env python3
"""A feed's only source has two RTP legs of one encoder. The one that is listed first is 1 s behind the other, so the faster is on air.
The source is upgraded on air. The new process goes on from the slow leg, though the fast one never missed a datagram. Every site stalls for
a second, and then plays each picture 2.2 s after it reached the source.
Right outcome: no stall, and each picture leaves 1.2 s after it came.
With the argument `control`, there is no upgrade."""
import statistics
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import await_end, encode_rtp
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

feed = frames(clip(22, mux="-omit_video_pes_length 0"))
chain = Chain(["rtp://127.0.0.1:5002", "rtp://127.0.0.1:5000"], edits={"edge": {":6000": ":6000?late=1s"}})
zero = time.time() + 0.1
sent = encode_rtp(feed, 5000, zero)
encode_rtp(feed, 5002, zero + 1)
time.sleep(7)
for _ in range(0 if CONTROL else 2):
    must_upgrade("source.toml")
    time.sleep(1)
await_end(sent, feed)

result = chain.finish(sent, 0)
delays = list(result.delays.values())
worst = max(statistics.median(delays[at : at + 60]) for at in range(0, len(delays) - 60, 30))
pause = max(after - before for before, after in zip(chain.sink.times, chain.sink.times[1:]))
stalls = [line["message"] for line in chain.log("edge", "stall") if "no input" not in line["message"]]
verdict(worst < 1300 and pause < 0.7 and not result.missing,
        f"the longest pause was {pause:.2f} s, and for 2 s or more pictures left {worst:.0f} ms after they came; {len(result.missing)} missing; stalls: {stalls}")

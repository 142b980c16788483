#!/usr/bin/python3 -B
"""A source has the match on two legs, and a slate on a third. The match drops out on both for 2 s, the slate fills in, and the match comes back.
Right outcome: each picture plays 1.2 s after it came. With `control` the match comes back on the first leg only."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
slate = frames(clip(16, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED))
live = frames(clip(15, "-c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED + " -output_ts_offset 1000"))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002", "rtp://127.0.0.1:5004"])
time.sleep(2)
first, second = rtp(udp()), rtp(udp(5002))
second_until = time.time() + (7 if CONTROL else 99)


def both(datagram):
    first(datagram)
    if time.time() < second_until:
        second(datagram)


later(.5, lambda: play(slate, rtp(udp(5004), 8)))
result = rig.finish(play([one for one in live if not 6 <= one[0] < 8], both))
late = {n: round(delay) for n, delay in result.delays.items() if n > 100 and delay > 1260}
verdict(rig.alive() and len(result.delays) > 300 and not late,
        f"{len(late)} pictures played over 60 ms late, at worst {max(late.values(), default=0)} ms after they came; {rig.gaps()} logged as gaps")

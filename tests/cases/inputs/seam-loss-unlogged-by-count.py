#!/usr/bin/env python3
"""A gateway passes one running stream on as RTP. Four times it is down for 18 pictures, and comes back from a new port with a new SSRC, at a picture's start.
The video's counter there happens to be 0 or 1, or to fit the last one, as it does three times in 16. Each lost picture must be logged.
With `control` it comes back at other pictures."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.ts import frames

feed = frames(clip(22, "-c:v libx264 -preset ultrafast -g 30 -bf 2 -b:v 600k", "-omit_video_pes_length 0"))
count = lambda n: feed[n][1][3] & 15
unlucky = lambda n: count(n) < 2 or count(n) == count(n - 18)
backs = [next(n for n in range(at, at + 70) if unlucky(n) != CONTROL) for at in range(150, 600, 120)]
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(2)
for turn, (first, end) in enumerate(zip([0] + backs, [n - 18 for n in backs] + [len(feed)])):
    play(feed[first:end], rtp(udp(), 7 + turn, 9000 * turn))
    time.sleep(19 / 30)
time.sleep(1)
verdict(rig.alive() and rig.gaps("damaged") >= 72,
        f"72 pictures lost, {rig.gaps('damaged')} logged; (counter due, counter found): {[(count(n - 18), count(n)) for n in backs]}")

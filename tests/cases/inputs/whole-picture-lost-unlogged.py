#!/usr/bin/env python3
"""On raw UDP, the datagrams of one whole picture are lost before the source, eight times, 2 s apart. None is a multiple of 16 packets, so
the video's counter jumps each time. Each must be logged as a gap. With `control` nothing is lost."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.ts import frames, packets, pid

feed = frames(clip(22, "-c:v libx264 -preset ultrafast -g 30 -bf 2 -sc_threshold 0 -b:v 600k"))
count = lambda i: sum(pid(p) == 0x100 and p[3] >> 4 & 1 for p in packets(feed[i][1]))
lost = [] if CONTROL else [next(i for i in range(at, at + 20) if count(i) % 16) for at in range(121, 600, 63)]
rig = Chain()
time.sleep(3)
play([frame for i, frame in enumerate(feed) if i not in lost], udp())
time.sleep(1)
if VERBOSE:
    for l in rig.log("source"): print(l["time"], l["message"][:200])
verdict(rig.gaps("damaged") >= len(lost), f"lost (picture, packets): {[(i, count(i)) for i in lost]}; logged: "
        f"{[(g['first'], g['last']) for g in rig.log('edge', 'gap') if 'damaged' in g['cause']]}")

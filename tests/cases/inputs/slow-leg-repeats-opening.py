#!/usr/bin/env python3
"""One encoder feeds two RTP legs, the second 2 s behind. 2.2 s after the encoder's start the first leg dies for good.

Right outcome: a pause, but no picture twice. Control: it dies 4.2 s after the start."""
import sys
sys.dont_write_bytecode = True
from rig import *
control = sys.argv[1:] == ["control"]
STATED = "-omit_video_pes_length 0"
LAG = 2


def order_of(feed):
    index = {data[:188]: n for n, (_, data) in enumerate(feed)}
    return [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]


feed = frames(clip(9, mux=STATED))
rig = Rig(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
later(LAG, lambda: play(feed, rtp(udp(5002))))
play([one for one in feed if one[0] < (4.2 if control else 2.2)], rtp(udp()))
time.sleep(11)
order = order_of(feed)
twice, back = len(order) - len(set(order)), [f"{a}->{b}" for a, b in zip(order, order[1:]) if b <= a]
verdict(len(order) > 200 and not twice and not back, f"{twice} pictures played twice; steps back: {', '.join(back) or 'none'}")

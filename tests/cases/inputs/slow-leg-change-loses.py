#!/usr/bin/env python3
"""One encoder feeds two RTP legs, the second 2 s behind. The first dies for good, between two pictures. The second loses nothing.

Right outcome: a pause, and then every picture. Control: the second leg is 0.5 s behind."""
import sys
sys.dont_write_bytecode = True
from rig import *
control = sys.argv[1:] == ["control"]
STATED = "-omit_video_pes_length 0"
LAG = 0.5 if control else 2


def order_of(feed):
    index = {data[:188]: n for n, (_, data) in enumerate(feed)}
    return [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]


feed = frames(clip(10, mux=STATED))
rig = Rig(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
later(LAG, lambda: play(feed, rtp(udp(5002))))
play(feed[:178], rtp(udp()))
time.sleep(LAG + 6.5)
lost = sorted(set(range(1, len(feed))) - set(order_of(feed)))
verdict(len(lost) <= 1 + rig.excused(), f"{len(lost)} pictures never played: {lost[:12]}; {rig.gaps('not received in time')} logged as not received in time")

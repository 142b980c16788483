#!/usr/bin/env python3
"""Two sources have one encoder at a constant rate, whose stream reaches the standby 8 s earlier. The leader's input drops out for 1.5 s,
from within the padding after a picture, so the standby takes over. 4 s later the standby is killed.

Right outcome: no picture plays twice, and those that are not played are logged as gaps. Control: the dropout begins between two frames."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames, packets, payload, pid

AHEAD, OUT_AT, BACK_AT, KILL_AT, END = 8, 14, 15.5, 18, 29
feed = frames(clip(END, mux="-omit_video_pes_length 0 -muxrate 1500k"))
cut = next(n for n in range(OUT_AT * 30, len(feed)) if all(pid(p) != 0x100 or not payload(p) for p in packets(feed[n][1])[-7:]))
sent_before = sum(-(-len(data) // 1316) for _, data in feed[:cut + 1]) - (0 if CONTROL else 1)
back_after = sum(-(-len(data) // 1316) for _, data in feed[:int(BACK_AT * 30)])
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
to_leader = udp()


def with_dropout(datagram):
    if not sent_before <= int.from_bytes(datagram[2:4], "big") < back_after:
        to_leader(datagram)


later(0, lambda: play(feed[AHEAD * 30:], rtp(udp(5002))))
later(KILL_AT, rig.nodes["standby"].kill)
play(feed, rtp(with_dropout, first=0))
time.sleep(2)
order = rig.sink.order_of(feed)
lost, twice = max(order) - order[0] + 1 - len(set(order)), len(order) - len(set(order))
leaps = [(a, b) for a, b in zip(order, order[1:]) if b != a + 1]
if VERBOSE: rig.show(30)
verdict(not twice and order[-1] > END * 30 - 10 and abs(lost - rig.gaps()) <= 2,
        f"{twice} pictures played twice; {lost} were not played, and the edge logged {rig.gaps()} as gaps; leaps {leaps[:4]}")

#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 3 s earlier. The standby's input drops out for 2.5 s. Just after it is back,
the leader stalls for 1 s, so the standby takes over. 3 s later the standby is killed.

Right outcome: no picture plays twice, and those that are not played are logged as gaps. Control: there is no dropout."""
import signal, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

AHEAD, OUT_AT, BACK_AT, STALL_AT, KILL_AT, END = 3, 12, 14.5, 14, 17, 25
feed = frames(clip(END, mux="-omit_video_pes_length 0"))
early = feed[AHEAD * 30:]
out, back = (sum(-(-len(data) // 1316) for t, data in early if t < moment) for moment in (OUT_AT, BACK_AT))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
to_standby = udp(5002)


def with_dropout(datagram):
    if CONTROL or not out <= int.from_bytes(datagram[2:4], "big") < back:
        to_standby(datagram)


later(0, lambda: play(early, rtp(with_dropout, first=0)))
later(STALL_AT, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
later(STALL_AT + 1, lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
later(KILL_AT, rig.nodes["standby"].kill)
play(feed, rtp(udp()))
time.sleep(2)
order = rig.sink.order_of(feed)
lost, twice = max(order) - order[0] + 1 - len(set(order)), len(order) - len(set(order))
leaps = [(a, b) for a, b in zip(order, order[1:]) if b != a + 1]
if VERBOSE: rig.show(30)
verdict(not twice and order[-1] > END * 30 - 10 and abs(lost - rig.gaps()) <= 2,
        f"{twice} pictures played twice; {lost} were not played, and the edge logged {rig.gaps()} as gaps; leaps {leaps[:4]}")

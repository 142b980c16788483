#!/usr/bin/env python3
"""Two gateways forward one encoder's RTP stream, with its own numbers, to the source's one input. The second is 2 s behind. The first dies 1.5 s after the encoder's start.
Right outcome: a pause, but no picture leaves the edge twice or out of order.
With the argument `control`, the first gateway dies after 4 s."""
import time
from queue import Queue

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import in_background
from tests.rig.ts import frames

LAG = 2
feed = frames(clip(10, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
time.sleep(2)
first, second, on_the_way = udp(), udp(), Queue()
dies_at = time.time() + (4 if CONTROL else 1.5)


def forward():
    while True:
        due, datagram = on_the_way.get()
        time.sleep(max(0, due - time.time()))
        second(datagram)


def both(datagram):
    if time.time() < dies_at:
        first(datagram)
    on_the_way.put((time.time() + LAG, datagram))


in_background(forward)
play(feed, rtp(both))
time.sleep(LAG + 2.5)
order = rig.sink.order_of(feed)
twice, back = len(order) - len(set(order)), [f"{a} to {b}" for a, b in zip(order, order[1:]) if b <= a]
if len(set(order)) < 150:
    verdict(False, f"could not judge: only {len(set(order))} pictures played")
verdict(not back, f"{twice} pictures played twice; steps back: {', '.join(back) or 'none'}; {len(set(order))} of {len(feed)} played")

#!/usr/bin/python3 -B
"""A main and a backup gateway both forward one encoder's RTP stream to the source's one input. The backup's path is
LAG_S longer. The main gateway dies. The manual: "A second sender takes over when the first has been silent for 300 ms."

Right outcome: no picture leaves the edge twice or out of order (B2).
Control: there is no backup gateway, and the main one lives."""
import os, queue, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import in_background
from tests.rig.ts import frames, packets, pid

LAG_S = float(os.environ.get("LAG", 0.15))
feed = frames(clip(12, rate=60, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
main, backup, late = udp(), udp(), queue.Queue()
dies_at = time.time() + (99 if CONTROL else 7)


def forward():
    while True:
        at, datagram = late.get()
        time.sleep(max(0, at - time.time()))
        backup(datagram)


def both(datagram):
    if time.time() < dies_at:
        main(datagram)
    if not CONTROL:
        late.put((time.time() + LAG_S + 0.001, datagram))


in_background(forward)
sent = play(feed, rtp(both))
time.sleep(2.5)
key = lambda data: next(p for p in packets(data) if pid(p) == 0x100)
number = {key(data): n for n, (_, data) in enumerate(feed)}
got = [number[p] for p in packets(bytes(rig.sink.data)) if p in number]
back = [(a, b) for a, b in zip(got, got[1:]) if b <= a]
if VERBOSE:
    rig.show()
verdict(not back and len(got) > 500, f"{len(got) - len(set(got))} pictures played twice; steps back: {back}; {len(set(got))} of {len(feed)} played")

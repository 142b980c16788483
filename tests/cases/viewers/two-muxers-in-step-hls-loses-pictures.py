#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers, the standby 25 ms sooner. The leader is killed in the middle of a group.
The edge's outputs get every picture. Right outcome: so does HLS, in its parts or segments, and its sequence numbers go on.
With the argument `later`, the standby's input is 0.7 s later. With `control`, both sources get one muxer's bytes."""
import re, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.loopback.viewers import get
from tests.rig.threads import later
from tests.rig.ts import packets, payload, pid

DIES_AT = 260
first, second = muxed_twice(16, "" if CONTROL else "-pcr_period 40 -pat_period 0.25")
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)


def lead():
    play(first[:DIES_AT], rtp(udp()))
    time.sleep(0.02)
    rig.nodes["source"].kill()


later(0.025, lead)
later(0.7 if "later" in sys.argv else 0, lambda: play(second, rtp(udp(5002))))
served, ends = {}, time.time() + 19
while time.time() < ends:
    time.sleep(0.05)
    for name in re.findall(r'(?m)(?:^|PART:.*URI=")([\d.-]+\.ts)', (get("live.m3u8", 2) or b"").decode()):
        served[name] = served.get(name) or get(name, 2) or b""
stamps = lambda data: [payload(p)[9:14] for p in packets(data) if pid(p) == 0x100 and p[1] & 0x40]
owed = stamps(b"".join(data for _, data in first))[180:400]
played, in_hls = set(stamps(open("all.ts", "rb").read())), {pts for data in served.values() for pts in stamps(data)}
lacks = lambda had: [n for n, pts in enumerate(owed, 180) if pts not in had]
highest = max(int(re.search(r"-(\d+)", name)[1]) for name in served)
if lacks(played):
    verdict(False, f"could not judge: the outputs lack pictures {lacks(played)}")
lost = lacks(in_hls)
verdict(not lost and highest < 100, f"the outputs got every picture; HLS lacks {len(lost)} {lost[:1] + lost[-1:]}, and its highest segment is number {highest}")

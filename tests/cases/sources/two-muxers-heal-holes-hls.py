#!/usr/bin/python3 -B
"""One encoder's pictures reach two sources through two muxers, the standby 0.3 s later. For 6 s the standby and an edge of its own are cut
off from the rest, so both sources lead. The first edge then changes to the standby, and plays every picture.

Right outcome: its HLS has every picture too. Control: both sources get one muxer's bytes."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.viewers import get
from tests.rig.threads import in_background, later
from tests.rig.ts import head, payload, pictures

first, second = muxed_twice(22, "" if CONTROL else "-pcr_period 40 -pat_period 0.25")
rig = Chain(input="rtp://127.0.0.1:5000", edits={"far": {'join = ["127.0.0.1:7001"]': 'listen = "127.0.0.1:7004"\njoin = ["127.0.0.1:7003"]'}})
rig.add_standby()
rig.add_edge("far", ["udp://127.0.0.1:6010"])
time.sleep(4)
later(8, lambda: firewall("udp sport 7000-7002 udp dport 7003-7004 drop", "udp dport 7000-7002 udp sport 7003-7004 drop"))
later(14, firewall)
later(0.3, lambda: play(second, rtp(udp(5002))))
encoder, segments = in_background(play, first, rtp(udp())), {}
while encoder.is_alive():
    for name in re.findall(r"^\d+-\d+\.ts", (get("live.m3u8", 2) or b"").decode(), re.M):
        segments[name] = segments.get(name) or get(name, 2)
    time.sleep(0.1)
pts = lambda picture: payload(head(picture))[9:14]
places = {pts(picture): n for n, (_, picture) in enumerate(first)}
order = [places[pts(picture)] for segment in segments.values() if segment for picture in pictures(segment)]
steps = [(a, b) for a, b in zip(order, order[1:]) if b != a + 1]
if not rig.log("standby", "epoch"):
    verdict(False, "could not judge: the standby never led")
verdict(len(order) > 450 and not steps, f"HLS has {len(order)} pictures, with steps {steps}; the edge logs gaps of {rig.gaps()} frames")

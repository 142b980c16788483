#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers, the standby 0.7 s later. The leader is cut off for 3 s, and then follows.
5 s on the standby is killed. Right outcome: two logged cuts, and no picture plays twice. With `control` both sources get one muxer's bytes."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, firewall
from tests.rig.threads import later
from tests.rig.ts import packets, payload, pid

first, second = muxed_twice(20, "" if CONTROL else "-pcr_period 40 -pat_period 0.25")
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(8, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
later(11, firewall)
later(16, rig.nodes["standby"].kill)
later(.7, lambda: play(second, rtp(udp(5002))))
play(first, rtp(udp()))
time.sleep(3)
stamps = lambda data: [payload(p)[9:14] for p in packets(data) if pid(p) == 0x100 and p[1] & 0x40]
places = {pts: n for n, pts in enumerate(stamps(b"".join(data for _, data in first)))}
order = [places[pts] for pts in stamps(open("all.ts", "rb").read())]
verdict(order == sorted(set(order)) and len(places) - len(order) <= (0 if CONTROL else min(171, rig.gaps())),
        f"{len(places) - len(set(order))} pictures were not played; steps: {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}")

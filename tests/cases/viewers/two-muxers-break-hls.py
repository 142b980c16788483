#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers. The leader is killed in the middle of a group, and the edge misses no frame.
Right outcome: HLS goes on unbroken, or at least keeps every picture. With `control` both sources get one muxer's bytes."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import get
from tests.rig.threads import later
from tests.rig.ts import packets, payload, pid

first, second = muxed_twice(15, "" if CONTROL else "-pcr_period 40 -pat_period 0.25")
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
later(8.5, rig.nodes["source"].kill)
later(.05, lambda: play(second, rtp(udp(5002))))
play(first, rtp(udp()))
time.sleep(1)
playlist = (get("live.m3u8") or b"").decode()
served = b"".join(get(name) or b"" for name in re.findall(r"^[^#\n]+$", playlist, re.M))
stamps = lambda data: [payload(p)[9:14] for p in packets(data) if pid(p) == 0x100 and p[1] & 0x40]
missing = set(stamps(b"".join(data for t, data in first if 6 <= t < 12))) - set(stamps(served))
marks = len(re.findall(r"^#EXT-X-(DISCONTINUITY|GAP)$", playlist, re.M))
verdict(not missing, f"{len(missing)} of the pictures from 6 s to 12 s are in no listed segment; {marks} gap or discontinuity tags; "
        f"the edge logged {rig.gaps()} frames as gaps")

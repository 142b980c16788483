#!/usr/bin/env python3
"""An encoder loops a clip of 2 s, whose time stamps begin again each time. After 25 s every node is killed and started again with its
state folder, while the encoder runs on. HLS forbids EXT-X-DISCONTINUITY-SEQUENCE to fall. With `control` only the source restarts."""
import re, sys, threading, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

loop = frames(clip(2))
feed = [(2 * turn + t, data) for turn in range(20) for t, data in loop]
rig = Chain()


def count():
    found = re.search(r"DISCONTINUITY-SEQUENCE:(\d+)", (get("live.m3u8") or b"").decode())
    return int(found[1]) if found else -1


encoder = threading.Thread(target=play, args=(feed, udp()))
encoder.start()
time.sleep(25)
before = count()
roles = ["source"] if CONTROL else list(rig.nodes)
for role in roles:
    rig.nodes[role].kill()
    rig.nodes[role].wait()
for role in roles:
    rig.start(role)
# A new edge has no playlist until it holds three target durations, so every one that comes is judged.
# With `quick` the first must also come within 9 s.
seen, ends = [], time.time() + (9 if "quick" in sys.argv else 1000)
while encoder.is_alive() and time.time() < ends:
    seen.append(count())
    time.sleep(.2)
after = min((one for one in seen if one >= 0), default=-1)
verdict(rig.alive() and 0 <= before <= after, f"the discontinuity sequence was {before} before the restart, and at least {after} after it")

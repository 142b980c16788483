#!/usr/bin/env python3
"""ffmpeg plays live.m3u8 from an edge that has no twin. The edge is cut off for 6 s (`source`: the source is down for 6 s; `input`: the
encoder's datagrams are lost for 6 s; `relay`: the relay is down for 6 s). The player must go on afterwards. `control` has no fault."""
import sys, time

from tests.rig.case import verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.viewers import Viewer, get
from tests.rig.threads import later
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
feed = frames(clip(42))
rig = Chain()
time.sleep(4)
viewer, seen, answers = Viewer("live.m3u8", 10, 100), [], []
later(30, lambda: seen.append(viewer.pictures()))
if mode in ("source", "relay"):
    later(16, rig.nodes[mode].kill)
    later(22, lambda: rig.start(mode))
elif mode != "control":
    later(16, lambda: firewall("udp dport 5000 drop") if mode == "input" else firewall("udp dport 7002 drop", "udp sport 7002 drop"))
    later(22, firewall)
for second in range(15, 32):
    later(second, lambda: answers.append("+" if get("live.m3u8") else "-"))
play(feed, udp())
more = viewer.pictures() - seen[0]
verdict(viewer.process.poll() is None and more > 200,
        f"ffmpeg {'runs' if viewer.process.poll() is None else 'has ended'}, and showed {more} pictures in the last 12 s; {viewer}; "
        f"playlist served, each second: {''.join(answers)}")

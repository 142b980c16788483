#!/usr/bin/env python3
"""The line from a RIST encoder (ristsender, defaults) to the source is cut for 3 s. When it is back the sender repairs what it still
holds. Those pictures are overdue by their time stamps, so edges must skip them: none may play over 100 ms later than the others.
With `long` the sender keeps 5 s and the cut lasts 4 s. With `control` the cut lasts 0.6 s, which the buffer covers."""
import sys, time

from tests.rig.case import verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
feed = frames(clip(16, "-vf noise=alls=30:allf=t -c:v libx264 -preset ultrafast -g 30 -b:v 2M -maxrate 2M -bufsize 1M",
                   mux="-omit_video_pes_length 0"))
rig = Chain(input="rist://@127.0.0.1:9000")
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", "rist://127.0.0.1:9000" + ("?buffer=5000" if mode == "long" else "")])
time.sleep(2)
later(6, lambda: firewall("udp dport 9000 drop", "udp sport 9000 drop"))
later(6 + {"control": .6, "long": 4}.get(mode, 3), firewall)
result = rig.finish(play(feed, udp(4000)), 3.5)
usual = sorted(result.delays.values())[len(result.delays) // 2]
late = [delay - usual for delay in result.delays.values() if delay > usual + 100]
verdict(rig.alive() and len(result.delays) > 300 and not late,
        f"{len(late)} frames played late, by up to {max(late, default=0):.0f} ms; the edge logged {len(rig.log('edge', 'late'))} as late; {result}")

#!/usr/bin/python3 -B
"""nginx, with the rules of examples/nginx.conf, stands in front of twins. One has been cut off from the feed for 7 s, and knows it.
Four viewers then open live.ts. Right outcome: all get pictures, from the twin that plays. With `control` no twin is cut off.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.services import start_proxy
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(22))
rig = Chain()
rig.add_twin()
start_proxy()
if not CONTROL:
    later(7, lambda: firewall("udp dport 7002 drop", "udp sport 7002 drop"))
for n in range(4):
    later(14 + n / 10, lambda n=n: spawn(["curl", "-sN", "--noproxy", "*", "http://127.0.0.1:8000/a-token-of-some-viewer/live.ts"],
                                         stdout=open(f"{n}.ts", "wb")))
play(feed, udp())
pictures = [len(frames(open(f"{n}.ts", "rb").read())) - 1 for n in range(4)]
verdict(rig.alive() and min(pictures) > 120, f"in 8 s the four viewers got {pictures} pictures")

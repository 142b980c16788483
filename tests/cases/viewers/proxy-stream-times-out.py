#!/usr/bin/python3 -B
"""nginx, with the rules of examples/nginx.conf, stands in front of twins. One's host is dead, so it does not even refuse. The other loses the feed for 7 s,
and four viewers open live.ts meanwhile. "A stream goes to an edge that is not cut off, or else to any", so all must play once the feed is back.
With `control` the feed is not lost. $NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.loopback.services import start_proxy
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(24))
rig = Chain()
rig.add_twin()
start_proxy()
DEAD = "tcp dport 8081 drop"
firewall(DEAD)
if not CONTROL:
    later(7, lambda: firewall(DEAD, "udp dport 7002 drop", "udp sport 7002 drop"))
    later(14, lambda: firewall(DEAD))
for n in range(4):
    later(11 + n * 0.6, lambda n=n: spawn(["curl", "-sN", "--noproxy", "*", "-D", f"{n}.head", "http://127.0.0.1:8000/a-token-of-some-viewer/live.ts"],
                                         stdout=open(f"{n}.ts", "wb")))
play(feed, udp())
pictures = [len(frames(open(f"{n}.ts", "rb").read())) - 1 for n in range(4)]
verdict(rig.alive() and min(pictures) > 120, f"the four viewers got {pictures} pictures, with status {[open(f'{n}.head').read()[9:12] for n in range(4)]}")

#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins, and six players follow the playlist through it as LL-HLS
players do. Groups of pictures last 2 s. One twin is cut off from its relay. It is to answer 503, so that the proxy asks the other, which has
every part: no request may take over 2 s, which is three times what the playlist has a player hold. With `control` there is no cut.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import sys, time

from tests.rig.case import verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_proxy
from tests.rig.loopback.viewers import LowLatencyPlayers
from tests.rig.threads import later
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
feed = frames(clip(36, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 600k"))
rig = Chain()
rig.add_twin()
start_proxy()
players = LowLatencyPlayers(6)
longest, parts, asked = players.longest, players.parts, players.asked


def fail():
    if mode != "control":
        firewall("udp dport 7002 drop", "udp sport 7002 drop")


for n in range(6):
    later(9 + .3 * n, lambda n=n: players.play(n))
later(14, fail)
play(feed, udp())
waits = [round(max(most, time.time() - since if since else 0), 1) for most, since in zip(longest, asked)]
verdict(rig.nodes["twin"].poll() is None and min(parts) > 80 and max(waits) < 2,
        f"the players' longest requests took {waits} s, and they got {parts} parts of about 130")

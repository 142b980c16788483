#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins, and three LL-HLS players follow the playlist through it.
One datagram is lost between the encoder and the source, so both twins list one gap. Two seconds later the first twin is cut off from
its relay (`frozen`: it is paused). The second has every later part, so no request may take over 2 s; players hold 0.63 s.
With `control` no datagram is lost. $NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import signal, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_proxy
from tests.rig.loopback.viewers import LowLatencyPlayers
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(42, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 600k"))
rig = Chain()
rig.add_twin()
time.sleep(4)
start_proxy()
players = LowLatencyPlayers(3)
longest, parts, asked = players.longest, players.parts, players.asked

if not CONTROL:
    at, data = feed[16 * 30]
    feed[16 * 30] = at, data[:1316] + data[2632:]
for n in range(3):
    later(10 + .3 * n, lambda n=n: players.play(n))
later(19, lambda: rig.nodes["edge"].send_signal(signal.SIGSTOP) if "frozen" in sys.argv else firewall("udp dport 7002 drop", "udp sport 7002 drop"))
play(feed, udp())
waits = [round(max(most, time.time() - since if since else 0), 1) for most, since in zip(longest, asked)]
verdict(rig.alive() and min(parts) > 80 and max(waits) < 2,
        f"the players' longest requests took {waits} s, and they got {parts} parts of about 155; "
        f"the second twin's gaps: {[(g['last'] - g['first'] + 1, g['cause']) for g in rig.log('twin', 'gap')]}")

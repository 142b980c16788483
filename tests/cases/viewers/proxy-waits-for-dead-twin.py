#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins, and three players follow the playlist through it as LL-HLS
players do. One twin's host loses power for 20 s: it answers nothing, not even a reset. The other twin has every part, so no request
may take longer than the 3 s that a player holds. With `frozen` the edge is paused instead. With `control` only its process is killed.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import signal, sys, time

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
feed = frames(clip(36))
rig = Chain()
rig.add_twin()
start_proxy()
players = LowLatencyPlayers(3)
longest, parts, asked = players.longest, players.parts, players.asked


def fail():
    if mode == "frozen":
        rig.nodes["edge"].send_signal(signal.SIGSTOP)
        return later(20, lambda: rig.nodes["edge"].send_signal(signal.SIGCONT))
    if mode != "control":
        firewall("tcp dport 8080 drop", "tcp sport 8080 drop")
    rig.nodes["edge"].kill()
    later(20, lambda: (firewall(), rig.restart("edge")))


for n in range(3):
    later(7 + .3 * n, lambda n=n: players.play(n))
later(12, fail)
play(feed, udp())
waits = [round(max(most, time.time() - since if since else 0), 1) for most, since in zip(longest, asked)]
verdict(rig.nodes["twin"].poll() is None and min(parts) > 80 and max(waits) < 3,
        f"the players' longest requests took {waits} s, and they got {parts} parts of about 140")

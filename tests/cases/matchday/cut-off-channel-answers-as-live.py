#!/usr/bin/env python3
"""Oslo's twins serve their channel to viewers, behind examples/nginx.conf. One twin is cut off from every node, but the proxy still reaches it.
Right outcome: after three target durations it answers 503 for the playlist, so the proxy gives viewers only the other twin's playlists
and streams. With the argument `control`, viewers ask the same edges for the match's own feed."""
import contextlib, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.desk import await_start, deploy, start, until
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_proxy
from tests.rig.loopback.situations.channels import TWINS, Feeds, match
from tests.rig.loopback.viewers import ask, open_url, segments_in

FOLDER = "feeds/a/" if CONTROL else "feeds/channel/"


def stream_flows():
    with contextlib.suppress(OSError), open_url(f"http://127.0.0.1:8000/{FOLDER}live.ts", timeout=2.5) as stream:
        return bool(stream.read(188))
    return False


feeds = Feeds(80, "a")
zero = int(time.time()) + 10
start(*deploy(feeds.plan(TWINS + match("final", "a", zero, zero + 200))))
await_start()
start_proxy()
feeds.play()
until(zero + 14)
given(all(ask(port, FOLDER + "live.m3u8")[0] == 200 for port in (8000, 8080, 8081)), "there was no playlist before the cut")
firewall("udp dport 7010 drop", "udp dport { 7000-7002, 7011 } udp sport != { 7000-7002, 7011 } drop")
until(zero + 26)
unrefused = stale = silent = 0
for _ in range(8):
    unrefused += ask(8080, FOLDER + "live.m3u8", Lockstep_Gaps="refuse")[0] == 200
    served, live = (segments_in(ask(port, FOLDER + "live.m3u8")[1]) for port in (8000, 8081))
    given(live, "the other twin has no playlist")
    stale += not set(served) & set(live[-5:])
    time.sleep(2.1)
for _ in range(6):
    silent += not stream_flows()
verdict(
    not (unrefused or stale or silent),
    f"from 12 s into the cut, the cut-off twin gave its old playlist a 200 in {unrefused} of 8 requests with `Lockstep-Gaps: refuse`; "
    f"through the proxy, {stale} of 8 playlists were that old one, and {silent} of 6 streams brought no byte",
)

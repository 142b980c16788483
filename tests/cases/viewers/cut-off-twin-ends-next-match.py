#!/usr/bin/env python3
"""Twins stand behind nginx, with the rules of examples/nginx.conf. The site has two matches on one feed, 14 s apart. One twin loses its line in the break.
Right outcome: once the other plays the second match, no viewer is given the first one's playlist, which says that the stream has ended.
With the argument `control`, no line is lost. $NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.desk import date, install, must, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall, sh
from tests.rig.loopback.services import start_proxy
from tests.rig.ts import frames

feed = frames(clip(70))
begins = int(time.time()) + 10
ends = begins + 12
again = ends + 14
write(ONE_RELAY + "".join(f'oslo-{n} = {{ site = "oslo", listen = "127.0.0.{n + 1}:701{n}", status.listen = {7081 + n}, '
              f'viewers = {{ listen = "127.0.0.1:{8079 + n}", open = true, threads = 1 }} }}\n' for n in (1, 2))
      + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      f'[matches.next]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 600)}\n[[rights]]\nto = ["oslo"]\nmatches = ["semi", "next"]\n')
must("plan", "desk/cup.toml")
install("source", "relay", "oslo-1", "oslo-2")
start("source", "relay", "oslo-1", "oslo-2")
start_proxy()
encode(feed)


def kind(port):
    text = sh(f"curl -s -m 2 --noproxy '*' http://127.0.0.1:{port}/a-token-of-some-viewer/feeds/final/live.m3u8 || true")
    return "ended" if b"ENDLIST" in text else "live" if b"#EXTINF" in text else "none"


until(ends + 4)
if not CONTROL:
    firewall("ip saddr 127.0.0.2 meta l4proto udp drop", "ip daddr 127.0.0.2 meta l4proto udp drop")
seen = []
while time.time() < ends + 34:
    cut, other, proxy = kind(8080), kind(8081), kind(8000)
    if VERBOSE:
        print(f"{time.time() - again:.1f}", cut, other, proxy)
    if time.time() > again + 2 and other == "live":
        seen.append(proxy)
    time.sleep(0.4)
verdict(len(seen) > 10 and "ended" not in seen, f"from 2 s after kick-off, while a twin played, {seen.count('ended')} of {len(seen)} viewers were given the ended playlist, and {seen.count('none')} none")

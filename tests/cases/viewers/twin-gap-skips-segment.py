#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins. One is cut off from its relay for 1.6 s, and so misses a few
frames; the other misses none. Every playlist that the proxy hands out is read: none may tell players to skip (EXT-X-GAP, GAP=YES)
what the proxy itself serves whole. With `control` there is no cut."""
import re, sys, time

from tests.rig.case import verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_proxy
from tests.rig.loopback.viewers import get
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(24))
rig = Chain()
rig.add_twin()
start_proxy()
BASE = "http://127.0.0.1:8000/token-of-the-only-viewer/"
lists, wrong, skipped = [], [], set()


def player():
    query = ""
    while True:
        text = (get("live.m3u8" + query, base=BASE) or b"").decode()
        hint = re.search(r'HINT:TYPE=PART,URI="\d+-(\d+)\.(\d+)\.ts"', text)
        query = f"?_HLS_msn={hint[1]}&_HLS_part={hint[2]}" if hint else time.sleep(.2) or ""
        lists.append(text)
        gaps = re.findall(r'URI="([^"]+)",GAP=YES', text) + re.findall(r"#EXT-X-GAP\n#EXTINF:.*\n(.*)", text)
        if whole := [name for name in gaps if get(name, base=BASE)]:
            wrong.append(text)
            skipped.update(whole)


later(7, player)
if sys.argv[1:] != ["control"]:
    later(11.9, lambda: firewall("udp dport 7002 drop", "udp sport 7002 drop"))
    later(13.5, firewall)
play(feed, udp())
verdict(rig.alive() and len(lists) > 40 and not wrong,
        f"{len(wrong)} of {len(lists)} playlists said to skip what the proxy serves whole: {sorted(skipped)}; "
        f"the cut twin logged {rig.gaps()} frames in gaps, the other {len(rig.log('twin', 'gap'))} gaps")

#!/usr/bin/env python3
"""A site has the right to two matches on one feed, 8 s apart. "After a match [viewers] have 30 s to play to its end."
A player is three segments of 2 s behind, and fetches each segment as it comes to it.
Right outcome: it gets the first match to its end.
With the argument `control`, the second match is a minute later."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import got
from tests.rig.loopback.desk import date, install, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames, packets, pid

FPS = 30
desk.PATIENCE_S = 40

feed = frames(clip(60, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 300k"))
begins = int(time.time()) + 12
ends = begins + 24
again = ends + (60 if CONTROL else 8)
write(ONE_RELAY + 'oslo = { status.listen = 7082, viewers = { listen = "127.0.0.1:8080", open = true, threads = 1 } }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      f'[matches.next]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 600)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["semi", "next"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sent, listed, segments = encode(feed), {}, {}
until(begins + 10)
while time.time() < ends + 10:
    for name in (get("feeds/final/live.m3u8", 2) or b"").decode().split("\n") if time.time() < ends + 2.7 else ():
        if name and name[0] != "#":
            listed.setdefault(name, time.time())
    for name, since in listed.items():
        if name not in segments and time.time() > since + 4:
            segments[name] = get("feeds/final/" + name, 2) or b""
    time.sleep(0.2)
pictures = [(t, next(p for p in packets(frame) if pid(p) == 0x100)) for t, frame in list(sent)]
have, owed = got(pictures, b"".join(segments.values()), ends - 8, ends)
verdict(owed - have < 5, f"the player got {have} of the match's last {owed} frames; {sum(not s for s in segments.values())} listed segments were refused")

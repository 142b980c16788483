#!/usr/bin/env python3
"""An edge has the right to two matches on one feed, 40 s apart. A viewer opens the watch page 20 s before the first, with a slash after its address, and
leaves it open. It must say that it waits, and show at least 25 pictures a second from 5 s into each match. With `control` it is opened in the first match."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.clips import clip
from tests.rig.loopback.desk import date, install, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import WEB
from tests.rig.ts import frames

feed = frames(clip(90, mux="-omit_video_pes_length 0"))
begins = int(time.time()) + 26
again = begins + 50
write(ONE_RELAY + 'oslo = { status.listen = 7082, viewers = { listen = "127.0.0.1:8080", open = true, threads = 1 } }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(begins + 10)}\n'
      f'[matches.next]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 600)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["semi", "next"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
encode(feed)
page = Browser()
until(begins + (2 if CONTROL else -20))
page.open(WEB + ("feeds/final/watch" if CONTROL else "feeds/final/watch/"))
time.sleep(2)
notice, shown = page.run("document.body.innerText"), []
for kick_off in (begins, again):
    until(kick_off + 5)
    shown += page.pictures_each_second(4)
verdict((CONTROL or "Waiting for the feed" in notice) and sum(n >= 25 for n in shown) >= 7,
        f"at first the page said {notice!r}; pictures in four seconds of each match: {shown}")

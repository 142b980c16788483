#!/usr/bin/env python3
"""Two watch pages with sound are on twin edges. ffmpeg holds the sound back, as it does by default. One edge is killed for 5 s, three times. Meanwhile
its page must say that it waits. It must have pictures within 2 s of the edge's, and then be within 40 ms of the other page. With `control` nothing is killed."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import WEB
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(60, audio="-c:a aac -b:a 48k", mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_twin()
pages = [Browser("first"), Browser("second")]
later(0, lambda: play(feed, rtp(udp())))
time.sleep(5)
for page, edge in zip(pages, (WEB, "http://127.0.0.1:8081/")):
    page.open(edge + "watch")
    time.sleep(1)
    page.turn_sound_on()
time.sleep(3)
silent, waits, apart = 0, [], []
for _ in range(3):
    if not CONTROL:
        rig.nodes["edge"].kill()
        time.sleep(2.5)
        for _ in range(10):
            silent += pages[0].run("document.querySelector('p').textContent") == ""
            time.sleep(0.25)
        played = len(rig.sink.times)
        pages[0].run("document.querySelector('video').requestVideoFrameCallback(() => globalThis.returned = Date.now())")
        rig.start("edge")
        time.sleep(9)
        waits.append(round((pages[0].run("globalThis.returned") or 0) / 1000 - rig.sink.times[played], 1))
    first, second = (page.run("player.late + player.waitForSound") for page in pages)
    apart.append(round(1000 * abs(first - second)))
verdict(not silent and all(0 < wait <= 2 for wait in waits) and max(apart) <= 40,
        f"{silent} of 30 looks found no notice; pictures came {waits} s after the edge's; the pages were {apart} ms apart")

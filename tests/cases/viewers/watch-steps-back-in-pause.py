#!/usr/bin/env python3
"""A viewer has the watch page open in Chromium. The encoder's output is lost for 6 s, and comes back.
Right outcome: the picture stands still and then goes on, and never steps back. With `control` the pause is 2 s."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import WEB
from tests.rig.threads import later
from tests.rig.ts import frames

PAUSE = 2 if CONTROL else 6
feed = frames(clip(30, "-c:v libx264 -preset veryfast -b:v 300k -g 60 -tune zerolatency", mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
page = Browser()
start, send = time.time(), udp()
later(0, lambda: play(feed, rtp(lambda datagram: 15.5 < time.time() - start < 15.5 + PAUSE or send(datagram))))
time.sleep(4)
page.open(WEB + "watch")
time.sleep(start + 12 - time.time())
# Each picture is dated by its segment, since the media's own times start afresh when the player reopens.
page.run("""shown = []; (function note(_, picture) {
  const video = document.querySelector('video');
  const segment = picture && player.hls.latestLevelDetails?.fragments.findLast((one) => one.start <= picture.mediaTime + 0.1);
  if (segment) shown.push([Date.now(), segment.programDateTime + 1000 * (picture.mediaTime - segment.start)]);
  video.requestVideoFrameCallback(note);
})()""")
time.sleep(start + 29 - time.time())
shown = page.run("shown")
back = [(round(at / 1000 - start, 1), round(before - date)) for (_, before), (at, date) in zip(shown, shown[1:]) if date < before - 100]
again = [at / 1000 - start - 15.5 - PAUSE for at, date in shown if date / 1000 - start > 15.5 + PAUSE]
verdict(rig.alive() and len(shown) > 30 and not back,
        f"steps back (second, ms): {back}; {len(again)} pictures after the pause, the first {min(again, default=0):.1f} s after it")

#!/usr/bin/python3 -B
"""A feed of sound alone, AAC from ffmpeg, comes as RTP. The programme has a quiet second now and then, in which the muxer's lumps grow.
A second after each, three whole frames are lost before the source, as RTP's numbers show. Right outcome: they are logged as gaps
(FRAME-5). With `control` the programme is never quiet."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.ts import frames

quiet = "" if CONTROL else "-af \"volume='lt(mod(t,4),3)':eval=frame\""
feed = frames(sh(f"ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 15 {quiet} -c:a aac -b:a 256k -f mpegts -"))
firsts = [next(n for n, (t, _) in enumerate(feed) if t > at) for at in (5, 9, 13)]
numbers = (n for n, (_, data) in enumerate(feed) for _ in range(0, len(data), 1316))
rig, raw = Chain("rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"]), udp()


def link(datagram):
    number = next(numbers)
    if not any(0 <= number - first < 3 for first in firsts):
        raw(datagram)


time.sleep(2)
play(feed, rtp(link))
time.sleep(2.5)
missing, logged = len(feed) - len(frames(open("all.ts", "rb").read())), rig.gaps("damaged")
verdict(rig.alive() and logged >= missing - 3, f"{missing} frames of sound were not played, and {logged} were logged as gaps")

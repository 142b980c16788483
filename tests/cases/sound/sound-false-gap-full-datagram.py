#!/usr/bin/python3 -B
"""A feed of sound alone, AAC from ffmpeg, comes as RTP. Three times the programme falls quiet, and the muxer's lumps grow. Just then one
datagram is lost that is of the usual 1,316 bytes, and holds no start of a lump. Every frame begins and plays. Right outcome: no gap is logged (FRAME-5, FRAME-8).
With `control` nothing is lost."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 24 -af \"volume='lt(mod(t,8),7)':eval=frame\" "
                 "-c:a aac -b:a 256k -f mpegts -"))
steps = [b[0] - a[0] for a, b in zip(feed, feed[1:])]
hit = [] if CONTROL else [n for n in range(1, len(steps)) if steps[n] > .3 > steps[n - 1]]
places = ((n, at) for n, (_, data) in enumerate(feed) for at in range(0, len(data), 1316))
rig, raw = Chain("rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"]), udp()


def link(datagram):
    number, at = next(places)
    if not (number in hit and at == 1316):
        raw(datagram)


time.sleep(2)
play(feed, rtp(link))
time.sleep(2.5)
missing, logged = len(feed) - len(frames(open("all.ts", "rb").read())), rig.gaps("damaged")
verdict(rig.alive() and logged <= missing, f"{len(hit)} datagrams were lost; {missing} frames were not played, and {logged} were logged as gaps")

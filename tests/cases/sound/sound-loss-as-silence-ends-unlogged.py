#!/usr/bin/python3 -B
"""A feed of sound alone, AAC from ffmpeg, comes as raw UDP. It is silent for 6 s, and then loud, so its lumps become shorter. The first datagram of the
second loud lump is lost, which the counter and the stated length both show. Right outcome: the frame that does not play is logged as a gap (FRAME-5).
With `control` the same loss comes a second later."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.ts import frames, packets, pid

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.3:seed=1 -af \"volume=0:enable='lt(t,6)'\" -ac 2 -t 10 -c:a aac -b:a 256k -f mpegts -"))
starts = lambda data: sum(pid(p) == 0x100 and p[1] & 0x40 > 0 for p in packets(data))
loud = next(n for n in range(3, len(feed)) if feed[n + 1][0] - feed[n][0] < .2)
lost = loud + (16 if CONTROL else 1)
datagrams = [(t, data[at:at + 1316]) for n, (t, data) in enumerate(feed) for at in range(0, len(data), 1316) if (n, at) != (lost, 0)]
rig = Chain(outputs=[DIR + "/all.ts"])
time.sleep(2)
play(datagrams, udp())
time.sleep(2.5)
missing, logged = len(feed) - starts(open("all.ts", "rb").read()), rig.gaps()
verdict(rig.alive() and logged >= missing > 0, f"{missing} frames were not played, and {logged} were logged as gaps")

#!/usr/bin/python3 -B
"""A feed of sound alone, AAC from ffmpeg, comes as raw UDP. Three times a lump's last datagram and the next lump's first change places on the way.
Nothing is lost, and every frame begins and plays. Right outcome: no gap is logged (FRAME-5). With `twice` a lump's second datagram
comes twice instead. With `control` all come once and in order."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.ts import frames, packets, pid

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 15 -c:a aac -b:a 128k -f mpegts -"))
starts = lambda data: sum(pid(p) == 0x100 and p[1] & 0x40 > 0 for p in packets(data))
datagrams = [[t, data[at:at + 1316]] for t, data in feed for at in range(0, len(data), 1316)]
for moment in () if CONTROL else (5, 8, 11):
    n = next(n for n, (t, data) in enumerate(datagrams) if t > moment)
    if "twice" in sys.argv:
        datagrams.insert(n + 1, datagrams[n + 1])
    else:
        datagrams[n - 1][1], datagrams[n][1] = datagrams[n][1], datagrams[n - 1][1]
        datagrams[n - 1][0] = datagrams[n][0]
rig = Chain(outputs=[DIR + "/all.ts"])
time.sleep(2)
play(datagrams, udp())
time.sleep(2.5)
missing, logged = len(feed) - starts(open("all.ts", "rb").read()), rig.gaps("damaged")
verdict(rig.alive() and logged <= missing, f"{missing} frames were not played, and {logged} were logged as gaps")

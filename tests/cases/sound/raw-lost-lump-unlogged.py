#!/usr/bin/python3 -B
"""A feed of sound alone, AAC from ffmpeg, comes as raw UDP. Three times one whole lump of 16 packets is lost, so the sound's counter
runs on. Right outcome: each is logged as a gap (FRAME-5). With `control` the same datagrams come as RTP."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames, packets, pid

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 15 -c:a aac -b:a 128k -f mpegts -"))
wraps = lambda data: sum(pid(p) == 0x100 for p in packets(data)) == 16
hit = [next(n for n, (t, data) in enumerate(feed) if t > at and wraps(data)) for at in (5, 8, 11)]
numbers = (n for n, (_, data) in enumerate(feed) for _ in range(0, len(data), 1316))
rig, raw = Chain(f"{'rtp' if CONTROL else 'udp'}://127.0.0.1:5000"), udp()


def link(datagram):
    if next(numbers) not in hit:
        raw(datagram)


time.sleep(2)
play(feed, rtp(link) if CONTROL else link)
time.sleep(2.5)
logged = rig.gaps("damaged")
verdict(rig.alive() and logged == len(hit), f"{len(hit)} lumps were lost, and {logged} frames were logged as gaps")

#!/usr/bin/python3 -B
"""A feed of sound alone at a constant mux rate comes as raw UDP. Three times the muxer pauses for 0.35 s, and goes on with its clock
run on and its counters unbroken. Every byte that it sends plays. Right outcome: no gap is logged (FRAME-5). With `control` the same datagrams come as RTP."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.ts import packets, pid, recount

data = sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:seed=1 -t 16 -c:a aac -b:a 128k -muxrate 400k -f mpegts -")
pcr = lambda p: (int.from_bytes(p[6:11], "big") >> 7) / 90000 if p[3] & 0x20 and p[4] and p[5] & 0x10 else None
kept, now, paused = [], .7, False
for p in packets(data):
    now = pcr(p) or now
    if pid(p) == 0x100 and p[1] & 0x40:
        paused = any(0 <= now - at < .35 for at in (6, 9, 12))
    if not paused:
        kept.append((now, p))
feed = [(t, p) for (t, _), p in zip(kept, packets(recount([p for _, p in kept])))]
rig = Chain(f"{'rtp' if CONTROL else 'udp'}://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
time.sleep(2)
play(feed, rtp(udp()) if CONTROL else udp())
time.sleep(2.5)
missing, logged = len(feed) - len(packets(open("all.ts", "rb").read())), rig.gaps("damaged")
verdict(rig.alive() and logged <= missing, f"{missing} packets were not played, and {logged} frames were logged as gaps")

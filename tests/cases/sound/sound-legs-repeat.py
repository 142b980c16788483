#!/usr/bin/python3 -B
"""A sound-only feed from ffmpeg (AAC, one PES every third of a second) reaches the source on two legs, UDP and SRT, and nothing
fails. Right outcome: the edge gives each PES once, in order. With `control` only the first leg is fed."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import SrtSender, play, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.ts import frames

data = sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 10 -c:a aac -f mpegts -")
feed = frames(data)
rig = Chain(input=["udp://127.0.0.1:5000", "srt://:9000"], outputs=[DIR + "/all.ts"])
legs = [udp(), SrtSender("srt://127.0.0.1:9000")]
time.sleep(3)
play(feed, lambda datagram: [leg(datagram) for leg in legs[:1 if CONTROL else 2]])
time.sleep(3)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places[frame[:188]] for _, frame in frames(open("all.ts", "rb").read())[1:]]
back = [(a, b) for a, b in zip(order, order[1:]) if b <= a]
verdict(rig.alive() and not back and len(set(order)) == len(feed) - 1,
        f"of {len(feed) - 1} pieces of sound, {len(set(order))} were played, {len(order) - len(set(order))} of them again; steps back: {back}")

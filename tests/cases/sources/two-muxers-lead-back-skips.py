#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers, the standby 0.7 s later. The leader is cut off for 3 s, and then follows.
5 s on the standby is killed. Right outcome: every picture plays once. With `control` both sources get one muxer's bytes."""
import sys
sys.dont_write_bytecode = True
from rig import *
sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 20 -threads 1 -c:v libx264 -preset ultrafast -g 60 "
   "-b:v 500k -c:a aac clip.mp4")
mux = lambda more: frames(sh(f"ffmpeg -v error -i clip.mp4 -c copy -omit_video_pes_length 0 {more} -f mpegts -"))
first, second = mux(""), mux("" if "control" in sys.argv else "-pcr_period 40 -pat_period 0.25")
rig = Rig(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(8, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
later(11, firewall)
later(16, rig.nodes["standby"].kill)
later(.7, lambda: play(second, rtp(udp(5002))))
play(first, rtp(udp()))
time.sleep(3)
stamps = lambda data: [payload(p)[9:14] for p in packets(data) if pid(p) == 0x100 and p[1] & 0x40]
places = {pts: n for n, pts in enumerate(stamps(b"".join(data for _, data in first)))}
order = [places[pts] for pts in stamps(open("all.ts", "rb").read())]
verdict(order == list(range(len(places))),
        f"{len(places) - len(set(order))} pictures were not played; steps: {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}")

#!/usr/bin/python3 -B
"""Two sources get one encoder's sound-only feed (MPEG-1 Layer II), the standby 1 s later, as over RIST with its defaults. The leader is
killed. Right outcome: edges pause for the difference, and give each PES once, in order. With `control` the standby is 0.1 s behind."""
import sys
sys.dont_write_bytecode = True
from rig import *
feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 16 -c:a mp2 -f mpegts -"))
rig = Rig(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(10, rig.nodes["source"].kill)
later(.1 if "control" in sys.argv else 1, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(4)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
back = [(a, b) for a, b in zip(order, order[1:]) if b <= a]
verdict(not back and order[-1] == len(feed) - 1,
        f"of {len(feed)} pieces of sound, {len(set(order))} were played, {len(order) - len(set(order))} of them again; steps back: {back}")

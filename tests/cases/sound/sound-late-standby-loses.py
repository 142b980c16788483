#!/usr/bin/python3 -B
"""Two sources get ffmpeg's sound-only AAC feed at the same moment. The standby is restarted, so it joins the stream under way. 8 s later
the leader is killed. Right outcome: the edge gives all the sound. With `control` the standby is not restarted."""
import sys
sys.dont_write_bytecode = True
from rig import *
feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 16 -c:a aac -f mpegts -"))
rig = Rig(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(next(t for t, _ in feed if t > 12) + .1, rig.nodes["source"].kill)
if "control" not in sys.argv:
    later(4, lambda: rig.restart("standby"))
inputs = udp(), udp(5002)
play(feed, rtp(lambda datagram: [send(datagram) for send in inputs]))
time.sleep(3)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
lost = len(feed) - len(set(order))
verdict(order == list(range(len(feed))),
        f"{lost} of {len(feed)} pieces of sound were not played, or {lost * feed[-1][0] / len(feed):.2f} s, and {len(order) - len(set(order))} twice; "
        f"steps: {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}; {rig.gaps()} frames were logged as gaps")

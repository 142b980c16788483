#!/usr/bin/python3 -B
"""Two sources get one encoder's sound-only AAC feed, the standby 2 s later. The leader is cut off for 6 s, so the standby takes over, and
then the cut heals. Right outcome, as with pictures: edges pause once for the difference, and give all the sound. With `control` it never heals."""
import sys
sys.dont_write_bytecode = True
from rig import *
feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 21 -c:a aac -f mpegts -"))
rig = Rig(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(8, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
if "control" not in sys.argv:
    later(14, firewall)
later(2, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(5)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
lost = len(feed) - len(set(order))
verdict(order == list(range(len(feed))),
        f"{lost} of {len(feed)} pieces of sound were not played, or {lost * feed[-1][0] / len(feed):.2f} s, and {len(order) - len(set(order))} twice; "
        f"steps: {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}; {rig.gaps()} frames were logged as gaps")

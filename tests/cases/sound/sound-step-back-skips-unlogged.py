#!/usr/bin/python3 -B
"""Two sources get one sound-only feed, the standby 1 s later. After 10 s its stamps step back by 2 s, as at a splice, and 0.4 s on the leader
is killed. Right outcome: edges pause for the difference, and give all the sound. With `control` the stamps run on."""
import sys
sys.dont_write_bytecode = True
from rig import *
sound = lambda seed, seconds, first: sh(f"ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed={seed} -t {seconds} -c:a mp2 "
                                        f"-output_ts_offset {first} -f mpegts -")
feed = frames(sound(1, 10, 0) + sound(2, 6, 10.02 if "control" in sys.argv else 8))
rig = Rig(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(10.4, rig.nodes["source"].kill)
later(1, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(4)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
lost = len(feed) - len(set(order))
verdict(order == list(range(len(feed))),
        f"{lost} of {len(feed)} pieces of sound were not played, or {lost * feed[-1][0] / len(feed):.2f} s, and {len(order) - len(set(order))} twice; "
        f"steps: {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}; {rig.gaps()} frames were logged as gaps")

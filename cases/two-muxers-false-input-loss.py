#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers, the standby 20 ms sooner. Nothing is lost and nothing fails.
Right outcome: the edge plays exactly the leader's input, and no source says that its input loses packets.
With the argument `control`, both sources get one muxer's bytes."""
import sys
sys.dont_write_bytecode = True
from rig import *
sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 14 -threads 1 -c:v libx264 -preset ultrafast -g 60 "
   "-b:v 500k -c:a aac clip.mp4")
mux = lambda more: frames(sh(f"ffmpeg -v error -i clip.mp4 -c copy -omit_video_pes_length 0 {more} -f mpegts -"))
first, second = mux(""), mux("" if "control" in sys.argv else "-pcr_period 40 -pat_period 0.25")
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(0, lambda: play(second, rtp(udp(5002))))
time.sleep(0.02)
result = rig.finish(play(first, rtp(udp())))
blamed = [role for role in ("source", "standby") if any("input loses packets" in line["message"] for line in rig.log(role))]
verdict(rig.exact(result) and not blamed, f"{result}; these say that their input loses packets: {blamed}")

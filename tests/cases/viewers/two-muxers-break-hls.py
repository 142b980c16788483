#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers. The leader is killed in the middle of a group, and the edge misses no frame.
Right outcome: HLS goes on unbroken, or at least keeps every picture. With `control` both sources get one muxer's bytes."""
import sys
sys.dont_write_bytecode = True
from rig import *
sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 -t 15 -threads 1 -c:v libx264 -preset ultrafast -g 60 "
   "-b:v 500k -c:a aac clip.mp4")
mux = lambda more: frames(sh(f"ffmpeg -v error -i clip.mp4 -c copy -omit_video_pes_length 0 {more} -f mpegts -"))
first, second = mux(""), mux("" if "control" in sys.argv else "-pcr_period 40 -pat_period 0.25")
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\nstandby = true\ninput = "rtp://127.0.0.1:5002"\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7099\n')
rig.start("standby")
time.sleep(4)
later(8.5, rig.nodes["source"].kill)
later(.05, lambda: play(second, rtp(udp(5002))))
play(first, rtp(udp()))
time.sleep(1)
playlist = (get("live.m3u8") or b"").decode()
served = b"".join(get(name) or b"" for name in re.findall(r"^[^#\n]+$", playlist, re.M))
stamps = lambda data: [payload(p)[9:14] for p in packets(data) if pid(p) == 0x100 and p[1] & 0x40]
missing = set(stamps(b"".join(data for t, data in first if 6 <= t < 12))) - set(stamps(served))
marks = len(re.findall(r"^#EXT-X-(DISCONTINUITY|GAP)$", playlist, re.M))
verdict(not missing, f"{len(missing)} of the pictures from 6 s to 12 s are in no listed segment; {marks} gap or discontinuity tags; "
        f"the edge logged {rig.gaps()} frames as gaps")

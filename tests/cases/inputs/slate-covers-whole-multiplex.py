#!/usr/bin/python3 -B
"""A feed has two programs and a slate. The first program's video stops, and the second's goes on.
Right outcome: the leg still brings pictures, so the slate stays down and the second program loses none.
With `control` the feed has no slate."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames, packets, pid

FIRST, SECOND = 0x100, 0x102
both = frames(sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=25 -f lavfi -i sine=r=48000 -f lavfi -i testsrc=s=320x180:r=25 -t 18 -map 0 -map 1 -map 2 -threads 1 "
                 "-c:v libx264 -preset ultrafast -g 25 -b:v 300k -c:a aac -program st=0:st=1 -program st=2 -omit_video_pes_length 0 -f mpegts -"))
feed = [(at, b"".join(packet for packet in packets(data) if at < 8 or pid(packet) != FIRST)) for at, data in both]
Path("slate.ts").write_bytes(clip(3, "-vf negate -c:v libx264 -preset ultrafast -g 25 -b:v 300k", rate=25))
rig = Chain("rtp://127.0.0.1:5000", ["aired.ts"], source="" if CONTROL else 'slate = "slate.ts"')
play(feed, rtp(udp()))
time.sleep(2)
aired = set(packets(Path("aired.ts").read_bytes()))
owed = [packet for at, data in feed if 6 < at < 17 for packet in packets(data) if pid(packet) == SECOND and packet[1] & 0x40]
lacking = sum(packet not in aired for packet in owed)
verdict(rig.alive() and not lacking, f"the site lacks {lacking} of the second program's {len(owed)} pictures; {rig.gaps() - rig.excused()} frames are logged as gaps")

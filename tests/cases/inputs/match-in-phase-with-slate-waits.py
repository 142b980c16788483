#!/usr/bin/python3 -B
"""A source plays its second leg, a looped slate. The encoder starts, and its pictures come within a millisecond of the slate's. It is a
race, so this runs thirty worlds.

Right outcome: the match is on air from a keyframe within 3 s. Control: its pictures come half-way between the slate's."""
import datetime, subprocess, sys, time

if "one" not in sys.argv:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, "one", str(n)], stdout=subprocess.PIPE, text=True) for n in range(30) if not time.sleep(0.7)]
    first = [int(run.communicate()[0].split()[-1]) for run in runs]
    print("PASS:" if max(first) <= 90 else "FAIL:", "the first of 200 pictures to play in each world:", first)
    sys.exit(max(first) > 90)

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
open("slate.ts", "wb").write(clip(5, "-vf hue=h=90 -c:v libx264 -preset ultrafast -g 30 -b:v 300k", STATED))
feed = frames(clip(7, "-c:v libx264 -preset veryfast -bf 2 -g 30 -b:v 600k", STATED))[:200]
rig = Chain(input=["rtp://127.0.0.1:5000", f"file://{DIR}/slate.ts?loop=1"])
opened = datetime.datetime.fromisoformat(rig.log("source", "input_open")[0]["time"]).timestamp()
time.sleep(opened + 6.9999 + 0.00002 * int(sys.argv[-1]) + CONTROL / 60 - time.time())
play(feed, rtp(udp()))
time.sleep(2)
print(min(rig.sink.order_of(feed), default=len(feed)))

#!/usr/bin/python3 -B
"""`cat clip.ts > pipe` feeds a source, and the clip has 300 kbps, as a slate may. Nothing fails. Right outcome: every frame plays.
With `control` the clip has 3 Mbps."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

rate = "-b:v 3M -minrate 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr" if CONTROL else "-b:v 300k"
data = clip(8, f"-c:v libx264 -preset ultrafast -g 30 {rate}", "-omit_video_pes_length 0")
open("clip.ts", "wb").write(data)
os.mkfifo("in.ts")
rig = Chain("./in.ts")
time.sleep(3)
sh("cat clip.ts > in.ts")
result = rig.finish([(0, frame) for _, frame in frames(data)], 10)
verdict(rig.exact(result), f"{len(result.missing)} of {result.sent} frames missing {result.missing[:5]}, {rig.gaps('damaged')} of them as damaged")

#!/usr/bin/python3 -B
"""An opening clip of 10 s is copied into a source's named pipe, and then a live encoder writes to it. The source skips what waits, as the
manual says. Right outcome: the pictures that it skips are logged as gaps, and counted by the report. With `control` the clip is sent at its own pace."""
import json, os, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

video = "-c:v libx264 -preset ultrafast -g 30 -b:v 2M"
opening = frames(clip(10, "-vf hue=h=90 " + video, "-omit_video_pes_length 0"))
live = frames(clip(14, video, "-omit_video_pes_length 0"))
os.mkfifo("in.ts")
rig = Chain("./in.ts")
time.sleep(3)
with open("in.ts", "wb", buffering=0) as pipe:
    sent = play([(t * CONTROL, data) for t, data in opening], pipe.write)
with open("in.ts", "wb", buffering=0) as pipe:
    sent += play(live, pipe.write)
result = rig.finish(sent, 15)
site = json.loads(sh(f"'{BIN}' report source.toml --json"))["sites"][0]
verdict(rig.alive() and len(result.missing) <= min(rig.gaps(), site["frames_missed"]),
        f"{len(result.missing)} of {result.sent} frames missing {result.missing[:1] + result.missing[-1:]}; the edge logs gaps of {rig.gaps()}, "
        f"and the report says {site['frames_missed']} missed")

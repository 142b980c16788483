#!/usr/bin/python3 -B
"""The only source calls an encoder that listens for SRT with libsrt's default settings. The source is killed and started again at once.
Right outcome: the edge is back within 2 s (docs/redundancy.md). With `control` the source is stopped with SIGTERM instead."""
import time

from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import SrtSender
from tests.rig.loopback.situations.streams import judge_return_after_source_is_killed
from tests.rig.ts import frames

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
send = SrtSender("srt://127.0.0.1:5000?mode=listener")
rig = Chain("srt://127.0.0.1:5000")
time.sleep(2)

judge_return_after_source_is_killed(rig, feed, send)

#!/usr/bin/env python3
"""The only source reads a named pipe, whose writer keeps it open and waits while it is full. The source is killed, and started again a second later.
Right outcome: the edge logs as many frames in gaps as its decoder lacks.
With the argument `control`, the input is RTP."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
os.mkfifo("pipe")
pipe = os.open("pipe", os.O_RDWR)
rig = Chain("rtp://127.0.0.1:5000" if CONTROL else "./pipe")
time.sleep(2)
later(8, rig.nodes["source"].kill)
later(9, lambda: rig.start("source"))
result = rig.finish(play(feed, rtp(udp()) if CONTROL else lambda data: os.write(pipe, data)), 3)
verdict(abs(len(result.missing) - rig.gaps()) <= 2, f"the decoder lacks {len(result.missing)} frames, and {rig.gaps()} are logged as gaps")

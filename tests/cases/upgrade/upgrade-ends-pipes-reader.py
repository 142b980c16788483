#!/usr/bin/env python3
"""An edge writes to a named pipe, from which ffmpeg records the match. The edge is upgraded on air. The old process closes the pipe before
the new one opens it, so the reader sees the end of its input and exits. The command reports success, and that output is dead for good.
Right outcome: the reader runs on, and gets the frames after the upgrade.
With the argument `control`, there is no upgrade."""
import os
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.successors import must_upgrade

os.mkfifo("pipe")
reader = spawn("ffmpeg -analyzeduration 500000 -f mpegts -i ./pipe -c copy -flush_packets 1 -f mpegts copy.ts".split())
chain = Chain(outputs=["pipe"])
encode_clip(24, 5000)
time.sleep(7)
if not os.path.exists("copy.ts") or reader.poll() is not None:
    verdict(False, "could not judge: the reader got nothing at first")
time.sleep(3) if CONTROL else must_upgrade("edge.toml")
time.sleep(2)
had = os.path.getsize("copy.ts")
time.sleep(4)
grown = os.path.getsize("copy.ts") - had
verdict(reader.poll() is None and grown, f"the reader's exit code is {reader.poll()}, and it got {grown} bytes in 4 s after the upgrade")

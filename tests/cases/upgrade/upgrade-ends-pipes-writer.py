#!/usr/bin/env python3
"""ffmpeg writes the match into a named pipe, which is a source's input. The source is upgraded on air, up to ten times. The old process closes the pipe before
the new one opens it, so an encoder that writes just then gets a broken pipe and exits. The command reports success, and every site is dark for good.
Right outcome: the encoder runs on, and the site plays again after the upgrade.
With the argument `control`, there is no upgrade."""
import os
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.successors import must_upgrade

Path("match.ts").write_bytes(clip(75, rate=60, audio="-an"))
os.mkfifo("pipe")
chain = Chain("pipe")
encoder = spawn("ffmpeg -y -re -i match.ts -c copy -flush_packets 1 -f mpegts ./pipe".split())
playing(chain.sink)
time.sleep(2)
upgrades = 0
while not CONTROL and upgrades < 10 and encoder.poll() is None:
    must_upgrade("source.toml")
    upgrades += 1
    time.sleep(1)
time.sleep(4)
(got,) = gets(3, chain.sink)
verdict(encoder.poll() is None and got, f"after {upgrades} upgrades the encoder's exit code is {encoder.poll()}, and the site got {got} bytes in 3 s")

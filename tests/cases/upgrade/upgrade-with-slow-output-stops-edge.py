#!/usr/bin/env python3
"""An edge plays to a decoder, and writes to a named pipe whose reader is a little slower than the feed. It is upgraded on air. The old process
gives up waiting for that output after 2 s, and then sends SIGTERM to the new one, which was playing. Both end, and the site is dark for good.
A recording on a disk that hangs does the same.
Right outcome: one process runs on, and the decoder plays.
With the argument `control`, the reader keeps up."""
import os
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.successors import running, upgrade
from tests.rig.threads import in_background


def read():
    pipe = os.open("pipe", os.O_RDONLY)
    while True:
        os.read(pipe, 18800)
        time.sleep(0.005 if CONTROL else 0.06)


feed = looped(45, 30, 4000)
os.mkfifo("pipe")
in_background(read)
chain = Chain(outputs=["pipe"])
encode(feed)
playing(chain.sink)
time.sleep(14)
code, said = upgrade("edge.toml")
time.sleep(4)
(got,) = gets(2, chain.sink)
left = len(running("edge"))
verdict(got and left == 1, f"the command exited with {code} ({said[-60:]}), and the first process with {chain.nodes['edge'].poll()}; "
        f"{left} processes run, and the decoder got {got} bytes in 2 s")

#!/usr/bin/env python3
"""An edge is upgraded on air. The new process joins the feed, and hangs half a second later, before it has played any frame and while the old
one is still playing. During its trial the old process only watches for an exit. So it ends, the command reports success, and the site is dark for good.
Right outcome: the command fails, and the old version plays on.
With the argument `control`, the new process is killed at that moment instead."""
import os
import signal
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import gets, playing
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.successors import processes, upgrade
from tests.rig.threads import in_background


def spoil_successor():
    while len(processes("edge")) < 2:
        time.sleep(0.005)
    time.sleep(0.6)
    os.kill(processes("edge")[1], signal.SIGKILL if CONTROL else signal.SIGSTOP)


chain = Chain()
encode_clip(40, 5000)
playing(chain.sink)
time.sleep(2)
in_background(spoil_successor)
code, said = upgrade("edge.toml")
time.sleep(10)
(got,) = gets(2, chain.sink)
verdict(code and got, f"the command exited with {code} ({said[-60:]}), and 10 s later the decoder got {got} bytes in 2 s")

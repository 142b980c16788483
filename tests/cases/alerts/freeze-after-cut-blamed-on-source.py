#!/usr/bin/env python3
"""An edge is cut off for 1.25 s, and its host stands still for 1 s just as the line returns. This happens six times. The source is always well.
Right outcome: each gap is put down to the cut or to the host, and none to the source.
With the argument `control`, the host does not stand still."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import cut_off, firewall, stall

feed = looped(50, 50, 1000)
chain = Chain()
encode(feed)
time.sleep(4)
for _ in range(6):
    cut_off(7002)
    time.sleep(1.25)
    firewall()
    if not CONTROL:
        stall(chain.nodes["edge"], 1)
    time.sleep(2.3)
causes = {cause: chain.gaps(cause) for cause in ("no word from the source", "cut off", "woke too late")}
verdict(not causes["no word from the source"], f"frames by cause: {causes}")

#!/usr/bin/env python3
"""An edge is stopped for 10 s on air, and started again. Its relay is up and answers throughout.
Right outcome: its log does not blame the network: `cut off from the feed` means that "no relay or source answered".
With the argument `control`, it is reloaded instead."""
import signal

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(22))
rig = Chain()
if CONTROL:
    later(6, lambda: rig.nodes["edge"].send_signal(signal.SIGHUP))
else:
    later(6, lambda: rig.nodes["edge"].terminate())
    later(16, lambda: rig.start("edge"))
rig.finish(play(feed, udp()))
verdict(rig.alive() and not rig.gaps("cut off"), f"{rig.gaps('cut off')} of {rig.gaps()} logged frames are put down to being cut off")

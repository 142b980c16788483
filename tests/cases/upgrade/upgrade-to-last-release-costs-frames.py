#!/usr/bin/env python3
"""An operator goes back to the last release on air, by running its `lockstep upgrade`, as its package does. That program takes over and plays,
but does not know the new question whether it is alive. It is killed as hung after 3 s, frames are lost, and the newer version runs again.
Right outcome: the decoder gets every frame, and the earlier program takes over.
With the argument `control`, the program is upgraded to itself."""
import os
import time

from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict

os.environ["LAST"] = other_program("LAST", "commit 4bfc606f")

from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.successors import upgrade

feed = looped(14, 50, 1000)
chain = Chain()
sent = encode(feed)
time.sleep(5)
if not CONTROL:
    case.BIN = os.environ["LAST"]
code, said = upgrade("edge.toml")
await_end(sent, feed)
missing = [index for index in chain.finish(sent).missing if index > 150]
verdict(code == 0 and len(missing) <= chain.excused(), f"the command exited with {code} ({said[-80:]}); {len(missing)} frames missing, {chain.excused()} excused")

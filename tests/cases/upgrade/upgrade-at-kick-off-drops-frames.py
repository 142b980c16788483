#!/usr/bin/env python3
"""An edge is upgraded within the first second after its feed begins or resumes, when it holds frames and has not yet played them. The check that
refuses a costly upgrade counts those as no frames, so the old process throws them away, and the new one joins too late for the first.
They are logged as `still joining`, which is billed nowhere. It is tried after eight pauses of the encoder, since the moment is hard to hit on short paths.
Right outcome: the recording lacks no frame, whether the upgrade waits or is refused.
With the argument `control`, each upgrade comes a second later."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import lacking_pictures
from tests.rig.loopback.desk import until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.successors import upgrade
from tests.rig.ts import frames

PART = 120
feed = frames(clip(32, mux="-omit_video_pes_length 0", audio="-an"))
chain = Chain(outputs=["match.ts"])
codes = []
for turn in range(8):
    begins = time.time()
    encode([(due - 4 * turn, frame) for due, frame in feed[PART * turn : PART * (turn + 1)]])
    until(begins + 0.8 + 0.04 * turn + CONTROL)
    codes.append(upgrade("edge.toml")[0])
    until(begins + 6.5)

lacking = lacking_pictures(feed, Path("match.ts").read_bytes())
verdict(not lacking, f"the recording lacks pictures {lacking}; {chain.gaps('joining')} logged as still joining; the upgrades exited with {codes}")

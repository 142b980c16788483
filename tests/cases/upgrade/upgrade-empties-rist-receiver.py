#!/usr/bin/python3 -B
"""ristreceiver calls an edge's RIST listener over a perfect network, and the edge is upgraded on air twice. The receiver connects again at once, but
the feed comes under a new flow's name, so it throws away the second that it holds.
Right outcome: as at a reload, it gets all but a few frames, or the edge logs those that it did not get.
With `control` the output is opened anew by a reload instead."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, ranges, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import must, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.successors import upgrade
from tests.rig.ts import frames

feed = frames(clip(26, mux="-omit_video_pes_length 0"))
sink = Sink(6100)
rig = Chain(outputs=["rist://@127.0.0.1:9000?bandwidth=50000"])
spawn(["ristreceiver", "-i", "rist://127.0.0.1:9000", "-o", "udp://127.0.0.1:6100"])
zero, sent = time.time(), encode(feed)
for turn in range(2):
    until(zero + 7 + 8 * turn)
    if CONTROL:
        Path("edge.toml").write_text(Path("edge.toml").read_text().replace(f"bandwidth={5 + turn}", f"bandwidth={6 + turn}"))
        must("reload", "edge.toml")
    elif (answer := upgrade("edge.toml"))[0]:
        verdict(False, f"could not judge: {answer}")
until(zero + 30)
had = set(range(150, len(sent))) - set(Result(sent, rig.sink).missing)
lost = sorted(had & set(Result(sent, sink).missing))
logged = sum(line["frames"] for line in rig.log("edge", "output_gap") if "rist" in line["output"])
verdict(len(had) > 400 and len(lost) <= logged + 8, f"the RIST receiver lacks {len(lost)} frames that a UDP output got ({ranges(lost)}); output_gap names {logged}")

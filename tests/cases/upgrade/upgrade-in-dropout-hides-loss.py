#!/usr/bin/env python3
"""The encoder's link drops out for 4 s, so every site misses those pictures. One of two sites is upgraded meanwhile. Its new process takes the
loss for frames from before it joined, so the report bills that site fewer missed frames than the other, though their decoders got the same.
Right outcome: both sites are billed alike.
With the argument `control`, the upgrade comes after the dropout."""
import json
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import until
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

whole = frames(clip(20, mux="-omit_video_pes_length 0"))
feed = whole[:150] + whole[270:]
other = Sink(6001)
chain = Chain(edits={"edge": {":6000": ":6000?late=1s"}})
chain.add_edge("other", ["udp://127.0.0.1:6001?late=1s"])
time.sleep(2.5)
zero, sent = time.time(), encode(feed)
until(zero + (13 if CONTROL else 7.5))
must_upgrade("edge.toml")
await_end(sent, feed, 14)

rows = {row["site"]: row for row in json.loads(sh(f"'{case.BIN}' report source.toml --json"))["sites"]}
figures = {site: (row["frames_played"], row["frames_missed"], row["unrecorded_seconds"]) for site, row in rows.items()}
if chain.sink.data != other.data:
    verdict(False, f"could not judge: the decoders got {len(chain.sink.data)} and {len(other.data)} bytes")
verdict(abs(figures["edge"][1] - figures["other"][1]) <= 3, f"frames played, frames missed and seconds unrecorded: {figures}")

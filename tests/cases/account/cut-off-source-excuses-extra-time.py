#!/usr/bin/env python3
"""The leading source is cut off for 20 s, and the standby takes over. Meanwhile an applied plan gives the match extra time, and its old end passes.
After the cut has healed, rome's host is dead for 12 s of the extra time.
Right outcome: the match's report has those seconds as unrecorded.
With the argument `control`, the first source is killed and restarted, and not cut off."""
import time

from tests.rig.case import verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, deploy, nodes, report_by_feed, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.matches import lose_venue, regain_venue, two_sources_with_semi
from tests.rig.ts import frames

desk.PATIENCE_S = 40

feed, sinks = frames(clip(85)), [Sink(6000), Sink(6001)]
zero = int(time.time()) + 1

start(*deploy(two_sources_with_semi(zero + 10, zero + 28)))
encode(feed, 5000, 5001)
until(zero + 13)
lose_venue()
until(zero + 14)
apply(two_sources_with_semi(zero + 10, zero + 60))
until(zero + 33)
regain_venue()
until(zero + 42)
nodes["rome"].kill()
until(zero + 54)
start("rome")
until(zero + 84)
row = report_by_feed("source", "--match", "semi")["rome", "final"]
verdict(row["unrecorded_seconds"] > 10, f"rome was dead for 12 s of the match; its row has {row['frames_played']} of 1500 frames played, "
        f"{row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded")

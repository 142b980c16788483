#!/usr/bin/env python3
"""The leading source is cut off for 20 s, and the standby takes over. Meanwhile rome's right to the next match is withdrawn, with Done, and that match begins.
Right outcome: rome, which never had the match, is not charged for it.
With the argument `control`, the first source is killed and restarted, and not cut off."""
import time

from tests.rig.case import verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import deploy, must, report_by_feed, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.matches import lose_venue, regain_venue, two_sources_with_semi
from tests.rig.ts import frames

desk.PATIENCE_S = 40

feed, sinks = frames(clip(85)), [Sink(6000), Sink(6001)]
zero = int(time.time()) + 1

start(*deploy(two_sources_with_semi(zero + 32, zero + 60)))
encode(feed, 5000, 5001)
until(zero + 13)
lose_venue()
until(zero + 14)
must("withdraw", "desk/cup.admitting-key", "hosts/source/node.toml", "semi", "rome")
until(zero + 33)
regain_venue()
until(zero + 84)
rows = report_by_feed("source", "--match", "semi")
charged = rows.get(("rome", "final"), {}).get("unrecorded_seconds", 0)
verdict(rows["oslo", "final"]["frames_played"] > 800 and charged == 0,
        f"rome had no right and got {len(sinks[1].data)} bytes; the report of the 28 s match charges it {charged} s unrecorded")

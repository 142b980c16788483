#!/usr/bin/env python3
"""rome is revoked by hand, and stays in the plan. Then the source restarts.
Right outcome: the report owes rome nothing for the time after that restart, as it did not before it.
With the argument `control`, the source runs on."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, deploy, file, must, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.ts import frames

feed, sinks = frames(clip(46)), [Sink(6000), Sink(6001)]
start(*deploy(TWO_SITES))
zero = int(time.time())
encode(feed)
playing(*sinks)
until(zero + 8)
must("keys", "revoke", "desk/cup.admitting-key", "rome")
must("revoke", file("source"), "rome.revocation")
until(zero + 15)
if not CONTROL:
    stop("source")
    start("source")
until(zero + 68)
rows = report("source", "--from", date(zero + 25), "--to", date(zero + 45))
if rows["oslo"]["frames_played"] < 500:
    verdict(False, "could not judge: oslo did not play on")
owed = rows.get("rome", {}).get("unrecorded_seconds", 0)
verdict(not owed, f"of the last 20 s, the revoked rome has {owed} s unrecorded")

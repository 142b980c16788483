#!/usr/bin/env python3
"""The final has no `until`. After it the operator runs `off-air`, as docs/operations.md says, and later takes it out of the plan.
Right outcome: the record holds each match that has begun, so its report still has Oslo's frames.
With the argument `control`, the operator runs `end` too."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.api import call
from tests.rig.loopback.decoders import Sink, got_frames
from tests.rig.loopback.desk import apply, date, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.bookings import TWO_FEEDS, begin, ok, two_clips

north, _ = two_clips(50)
zero, decoder = int(time.time()) + 15, Sink(6000)
plan = TWO_FEEDS + '[edges]\noslo = { feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n'
admin = begin(plan + f'[matches]\nfinal = {{ feeds = ["north"], from = {date(zero)} }}\n')
sent = encode(north, 5000)
until(zero + 12)
ok(admin, "off-air", {})
if CONTROL:
    ok(admin, "end", {"match": "final"})
firewall("udp dport 5000 drop")
until(zero + 34)
got, _ = got_frames(sent, decoder, zero, zero + 12)
given(got > 200, "the final did not play")
apply(plan)
status, answer = call(admin, "report?match=final")
played = sum(row["frames_played"] for row in answer.get("sites", []))
verdict(played >= got - 5, f"the decoder got {got} frames of the final; its report gave {status} ({answer.get('error')}), with {played} played")

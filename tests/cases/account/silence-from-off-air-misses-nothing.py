#!/usr/bin/env python3
"""rome has the feed at all times, and the encoder never stops. The only source is killed 8 s before a match of 35 s, and is back 18 s into it.
Right outcome: the frames that rome's decoder lacks in the match are missed or unrecorded in `report --match`.
With the argument `control`, the source is killed 2 s after kick-off."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import lacks
from tests.rig.loopback.desk import file, nodes, start
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.matches import start_semi
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(65))
begins = int(time.time()) + 18
oslo, rome, sent = start_semi(feed, begins)
time.sleep(begins + (2 if CONTROL else -8) - time.time())
nodes["source"].kill()
time.sleep(begins + 18 - time.time())
start("source")
time.sleep(begins + 35 + 25 - time.time())
report = json.loads(sh(f"'{BIN}' report {file('source')} --match semi --json"))
row = report["sites"][1]
lacking = lacks(sent, rome, begins, begins + 35)
verdict(abs(lacking - row["frames_missed"] - row["unrecorded_seconds"] * FPS) < 75,
        f"rome's decoder lacks {lacking} frames; the {report['record']} report says missed {row['frames_missed']} {row['missed_by_cause']}, "
        f"unrecorded {row['unrecorded_seconds']} s, no input {row['no_input_seconds']} s")

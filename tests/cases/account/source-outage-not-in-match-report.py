#!/usr/bin/env python3
"""A plan has a match of 35 s, to which oslo has the right; rome has the feed at all times. The only source is killed 20 s before the match ends, and
is back 3 s after it. Right outcome: `report --match` accounts for oslo's 20 dark seconds, as missed or unrecorded, as it does for rome's.
With the argument `control`, the source is back 8 s before the match ends."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import lacks
from tests.rig.loopback.desk import file, nodes, start
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.matches import start_semi
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(60))
begins = int(time.time()) + 12
oslo, rome, sent = start_semi(feed, begins)
time.sleep(begins + 15 - time.time())
nodes["source"].kill()
time.sleep(begins + (27 if CONTROL else 38) - time.time())
start("source")
time.sleep(begins + 35 + 30 - time.time())
report = json.loads(sh(f"'{BIN}' report {file('source')} --match semi --json"))
row, other = report["sites"]
left_out = 35 - (row["frames_played"] + row["frames_missed"]) / FPS - row["unrecorded_seconds"] - row["no_input_seconds"]
verdict(abs(left_out) < 2.5, f"oslo's decoder lacks {lacks(sent, oslo, begins, begins + 35)} of {35 * FPS} frames; the {report['record']} report says played "
        f"{row['frames_played']}, missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, remarks {report['remarks']}, and leaves "
        f"out {left_out:.1f} s; rome missed {other['frames_missed']}")

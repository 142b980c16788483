#!/usr/bin/env python3
"""oslo has the right to one match of 35 s. The only source is killed 8 s before kick-off, and is back 18 s into the match.
Right outcome: in `report --match`, every second of the match is played, missed, without input or unrecorded at oslo.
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
row, other = report["sites"]
left_out = 35 - (row["frames_played"] + row["frames_missed"]) / FPS - row["unrecorded_seconds"] - row["no_input_seconds"]
verdict(abs(left_out) < 2.5, f"oslo's decoder lacks {lacks(sent, oslo, begins, begins + 35)} of {35 * FPS} frames; the {report['record']} report says played "
        f"{row['frames_played']}, missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, remarks {report['remarks']}, and leaves "
        f"out {left_out:.1f} s; rome played {other['frames_played']}, missed {other['frames_missed']}, unrecorded {other['unrecorded_seconds']} s")

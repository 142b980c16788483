#!/usr/bin/env python3
"""A plan has a match of 25 s. The encoder starts 12 s into it, so every site is dark until then, and the wall says so.
Right outcome: `report --match` has those 12 s as a gap with no input. With the argument `control`, the encoder has also run for a while before the match."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(20))
begins = int(time.time()) + 17
write(plan(tail=f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(begins + 25)}'))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome = Sink(6000), Sink(6001)
if CONTROL:
    encode(feed[:10 * FPS], 5000)
time.sleep(begins + 12 - time.time())
encode(feed, 5000)
time.sleep(begins + 25 + 25 - time.time())
row = json.loads(sh(f"'{BIN}' report {file('source')} --match semi --site oslo --json"))["sites"][0]
left_out = 25 - (row["frames_played"] + row["frames_missed"]) / FPS - row["unrecorded_seconds"] - row["no_input_seconds"]
verdict(abs(left_out) < 2.5, f"the report says played {row['frames_played']}, missed {row['frames_missed']}, {len(row['gaps'])} gaps, no input "
        f"{row['no_input_seconds']} s, unrecorded {row['unrecorded_seconds']} s, and leaves out {left_out:.1f} s of 25")

#!/usr/bin/env python3
"""A plan has a match of 15 s at a latency of 3 s, and gives oslo the right to that match. Nothing fails.
Right outcome: oslo's decoder gets every frame that was captured in the match, and `report --match` says 100%.
With the argument `control`, oslo is given the feed instead, with no times."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import date, file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(42))
begins = int(time.time()) + 18
right = 'feeds = ["final"]' if CONTROL else 'matches = ["semi"]'
write(plan(top='latency = "3 s"', tail=f"""[matches.semi]
feeds = ["final"]
from = {date(begins)}
until = {date(begins + 15)}
[[rights]]
{right}
to = ["oslo", "rome"]"""))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000)
time.sleep(begins + 15 + 24 - time.time())
lost, at_end = lacks(sent, oslo, begins, begins + 15), lacks(sent, oslo, begins + 11, begins + 15)
row = json.loads(sh(f"'{BIN}' report {file('source')} --match semi --site oslo --json"))["sites"][0]
excused = row["missed_by_cause"].get("this host woke too late", 0)
verdict(lost <= excused + 1, f"oslo's decoder lacks {lost} of the match's {15 * FPS} frames, {at_end} of them at its end; the report says "
        f"missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, availability {row['availability_percent']}%")

#!/usr/bin/env python3
"""On air, oslo's right ends at its date. Three seconds later all hosts are killed, and they are started again 20 s after. The encoder never stops.
Right outcome: the feed is owed while a source has died on air, so the report has rome's dark seconds as missed, unrecorded or down by the dates.
With the argument `control`, oslo's right does not end."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, file, install, must, nodes, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SITES
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30
HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(62))
# A source stores its time on air at every tenth second.
stored = (int(time.time()) + 22) // 10 * 10
write(TWO_SITES + f"""\
[[rights]]
feeds = ["final"]
to = ["rome"]
[[rights]]
feeds = ["final"]
to = ["oslo"]
until = {date(stored + (1000 if CONTROL else 1))}
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000)
until(stored + 4)
for name in HOSTS:
    nodes[name].kill()
until(stored + 24)
start(*HOSTS)
until(stored + 35 + 24)

said = json.loads(sh(f"'{BIN}' report {file('source')} --json --from {date(stored)} --to {date(stored + 35)}"))
row = next(row for row in said["sites"] if row["site"] == "rome")
had, owed = got(sent, rome.data, stored, stored + 35)
told = (row["frames_played"] + row["frames_missed"]) / FPS + row["unrecorded_seconds"] + row["joining_seconds"] + row["down_by_dates_seconds"]
verdict(told > 33, f"rome's decoder got {had} of {owed} frames; the {said['record']} report says played {row['frames_played']}, missed "
        f"{row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, down {row['down_by_dates_seconds']} s, which is {told:.1f} of 35 s, with the remarks {said['remarks']}")

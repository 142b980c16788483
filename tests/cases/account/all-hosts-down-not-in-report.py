#!/usr/bin/env python3
"""On air, the source, the relay and both edges are killed, and are started again 20 s later with their disks. The encoder never stops.
Right outcome: the feed is owed while a source has died on air, so the report has those seconds as missed, unrecorded or down by the dates.
With the argument `control`, oslo is left running, and rome's row is judged as before."""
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

feed = frames(clip(56))
write(TWO_SITES)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent, zero = Sink(6000), Sink(6001), encode(feed, 5000), int(time.time())
until(zero + 22)
victims = [name for name in HOSTS if not (CONTROL and name == "oslo")]
for name in victims:
    nodes[name].kill()
until(zero + 42)
start(*victims)
until(zero + 56 + 24)

said = json.loads(sh(f"'{BIN}' report {file('source')} --json --from {date(zero + 10)} --to {date(zero + 55)}"))
row = next(row for row in said["sites"] if row["site"] == "rome")
had, owed = got(sent, rome.data, zero + 10, zero + 55)
told = (row["frames_played"] + row["frames_missed"]) / FPS + row["unrecorded_seconds"] + row["joining_seconds"] + row["down_by_dates_seconds"]
verdict(told > 43, f"rome's decoder got {had} of {owed} frames; the {said['record']} report says played {row['frames_played']}, missed "
        f"{row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, down {row['down_by_dates_seconds']} s, which is {told:.1f} of 45 s, with the remarks {said['remarks']}")

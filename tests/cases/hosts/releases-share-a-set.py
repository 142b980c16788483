#!/usr/bin/env python3
"""One source, the relay and one edge run a later release, which has a field added to every message and structure, and the other
source and edge run this one. Each release's commands are used on the other's nodes, and its `apply` and `doctor` on the whole
set. Both sites must play, obey the changes, and be in the report. With `swapped` the two releases change places."""
import sys
import time
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, deploy, file, must, report, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SOURCES

this = case.BIN
later = this if CONTROL else str(Path(this).parent / "tests/lockstep-later")
if "swapped" in sys.argv:
    this, later = later, this

deploy(TWO_SOURCES)
oslo, rome, moved = Sink(6000), Sink(6001), Sink(6002)
encode_clip(90, 5000, 5001)
for case.BIN, hosts in ((this, ("source", "rome")), (later, ("venue", "relay", "oslo"))):
    start(*hosts)
playing(oslo, rome)

listings = []
for case.BIN, source, edge, latency in ((this, "venue", "oslo", "1400ms"), (later, "source", "rome", "1600ms")):
    must("latency", file(source), latency)
    listings.append(run("controls", file(source))[1])
    listings.append(run("doctor", file(edge))[1])
case.BIN = this
apply(TWO_SOURCES.replace("6000", "6002"))
playing(moved, rome)
case.BIN = later
apply(TWO_SOURCES)
playing(oslo, rome)

for _ in range(40):
    rows = report("source")
    if set(rows) == {"oslo", "rome"} and all(row["frames_played"] for row in rows.values()):
        break
    time.sleep(0.5)
else:
    verdict(False, f"the report has {rows}")
verdict("1400" in listings[0] and "1600" in listings[2] and all("relay" in said for said in listings[1::2]) and not gets(1, moved)[0],
        f"both sites play and are in the report; controls said {[' '.join(said.split())[:80] for said in listings[::2]]}")

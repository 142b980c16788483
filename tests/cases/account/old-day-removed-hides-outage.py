#!/usr/bin/env python3
"""A feed plays across midnight. rome's edge dies just before it, and is back 20 s after. The old day is then removed whole, as the manual allows.
(A restart of the source stands in for its hourly list of sites.) Right outcome: the report of the new day still has rome's 20 s as unrecorded.
With the argument `control`, the old day is kept."""
import json, os, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import date, file, install, nodes, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(62))
midnight = (int(time.time()) // 86400 + 1) * 86400
zero = int(time.time()) + 16
library = sh("faketime -f +0 printenv LD_PRELOAD").decode().strip()
os.environ.update(LD_PRELOAD=library, FAKETIME=f"+{midnight - zero}", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(zero - 2 - time.time())
nodes["rome"].kill()
time.sleep(zero + 20 - time.time())
start("rome")
time.sleep(zero + 36 - time.time())
stop("source")
start("source")
time.sleep(zero + 58 - time.time())
stop("source")
folder = "hosts/source/node.state/as-run/"
for name in os.listdir(folder):
    if name.startswith(date(midnight - 1)[:10]) and not CONTROL:
        os.remove(folder + name)
report = json.loads(sh(f"'{BIN}' report {file('source')} --from {date(midnight)} --to {date(midnight + 30)} --site rome --json"))
row, lost = report["sites"][0], lacks(sent, sinks[1], zero, zero + 30)
left_out = 30 - (row["frames_played"] + row["frames_missed"]) / FPS - row["unrecorded_seconds"]
verdict(abs(left_out) < 2, f"rome's decoder lacks {lost} of {30 * FPS} frames; the {report['record']} report says played {row['frames_played']}, missed "
        f"{row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, remarks {report['remarks']}, and leaves out {left_out:.1f} s")

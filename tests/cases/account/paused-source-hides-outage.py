#!/usr/bin/env python3
"""On air, all hosts are down for 30 s. The source is a virtual machine that was moved meanwhile: it has the same boot, its date is right,
and its oscillator has lost 25 s (a time namespace stands in for that). No date was ever wrong.
Right outcome: the feed is owed while a source has died on air, so the report has the whole outage as unrecorded or down by the dates.
With the argument `control`, the oscillator loses nothing."""
import time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import date, file, install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

LOST = 0 if CONTROL else 25
HOSTS = "source", "relay", "rome"

feed = frames(clip(75))
write(ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
rome, sent, zero = Sink(6001), encode(feed, 5000), time.time()
playing(rome)
dies = zero + 18
until(dies)
for name in HOSTS:
    nodes[name].kill()
until(dies + 30)
start("relay", "rome")
spawn(["unshare", "-T", f"--monotonic=-{LOST}", f"--boottime=-{LOST}", BIN, "run", file("source")], stderr=open("source.log", "a"))
playing(rome)
until(dies + 55)
row = report("source", "--from", date(dies + 1), "--to", date(dies + 29))["rome"]
whole = report("source")["rome"]
verdict(row["unrecorded_seconds"] + row["down_by_dates_seconds"] > 27, f"of 28 s on air, rome's decoder lacks {lacks(sent, rome, dies + 1, dies + 29)} frames; the report has "
        f"{row['frames_missed']} missed, {row['down_by_dates_seconds']} s down and {row['unrecorded_seconds']} s unrecorded ({whole['unrecorded_seconds']} s in the whole run)")

#!/usr/bin/env python3
"""A break ends with `on-air`, and rome plays. 6 s later all hosts lose power for 20 s. The encoder never stops.
Right outcome: the feed is owed while a source has died on air, so the report has that time as unrecorded or down by the dates.
With the argument `control`, the power goes 10 s later."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import date, file, install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

HOSTS = "source", "relay", "rome"

feed = frames(clip(75))
# A source stores its time on air at every tenth second.
begins = (int(time.time()) + 18) // 10 * 10 + 2
dies = begins + (16 if CONTROL else 6)
write(ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
rome, sent = Sink(6001), encode(feed, 5000)
playing(rome)
until(begins - 5)
must("off-air", file("source"))
until(begins)
must("on-air", file("source"))
until(dies)
for name in HOSTS:
    nodes[name].kill()
until(dies + 20)
start(*HOSTS)
until(dies + 50)
row = report("source", "--from", date(dies + 1), "--to", date(dies + 19))["rome"]
verdict(row["unrecorded_seconds"] + row["down_by_dates_seconds"] > 17, f"of 18 s on air, rome's decoder lacks {lacks(sent, rome, dies + 1, dies + 19)} frames; the report has "
        f"{row['frames_missed']} missed, {row['down_by_dates_seconds']} s down and {row['unrecorded_seconds']} s unrecorded")

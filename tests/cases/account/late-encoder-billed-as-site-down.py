#!/usr/bin/env python3
"""oslo has the right to one match, and rome to the feed. The encoder has run before, and is back 15 s after the match begins.
Both edges run all along, and the wall has both as `no_input`.
Right outcome: `report --match` gives both sites those 15 s as a gap with no input, and neither any unrecorded time.
With the argument `control`, oslo has the right to the feed too."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(20))
begins = int(time.time()) + 20
ends = begins + 25
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n[[rights]]\nto = ["rome"]\nfeeds = ["final"]\n'
      '[[rights]]\nto = ["oslo"]\n' + ('feeds = ["final"]\n' if CONTROL else 'matches = ["semi"]\n'))
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks = Sink(6000), Sink(6001)
encode(feed[:10 * FPS])
until(begins + 15)
encode(feed)
until(ends + 24)
rows = report("source", "--match", "semi")
verdict(all(row["no_input_seconds"] > 13 and row["unrecorded_seconds"] < 1 for row in rows.values()),
        "; ".join(f"{site} has {row['no_input_seconds']} s of no input, {row['unrecorded_seconds']} s unrecorded, {row['joining_seconds']} s joining "
                  f"and {len(row['gaps'])} gaps" for site, row in rows.items()))

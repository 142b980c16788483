#!/usr/bin/env python3
"""oslo has the right to two matches only. The only source is killed 4 s before the first ends, and is back 10 s before the second.
Right outcome: the break, in which the feed is off air and oslo has no right, is not charged to oslo as unrecorded.
With the argument `control`, the source is killed in the break."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

FPS = 30
desk.PATIENCE_S = 40

feed = frames(clip(65))
first = int(time.time()) + 10
ends, again = first + 12, first + 42
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      f'[matches.early]\nfeeds = ["final"]\nfrom = {date(first)}\nuntil = {date(ends)}\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 8)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["early", "semi"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink = Sink(6000)
encode([(t, data) for t, data in feed if t < 23 or 49 < t < 61])
until(ends + (8 if CONTROL else -4))
nodes["source"].kill()
until(again - 10)
start("source")
until(again + 32)
row = report("source", "--from", date(ends + 3), "--to", date(again - 6)).get("oslo", {"unrecorded_seconds": 0})
wall = json.loads(open_url("http://127.0.0.1:7080/status.json").read())["sites"][0]
verdict(row["unrecorded_seconds"] < 1, f"of 21 s off air in which oslo had no right, {row['unrecorded_seconds']} s are unrecorded; the wall has {wall['unrecorded_seconds']} s in all")

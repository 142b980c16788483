#!/usr/bin/env python3
"""The plan gives the twin oslo-2 no `outputs` for the feed, as when a feed is added and one host's line is forgotten. `plan` has no warning.
oslo-1, the only host that feeds the decoder, is stopped for the last 10 s of a span of 15 s.
Right outcome: the site's `frames_played` is what the decoder got, since it counts only frames that "an output took".
With the argument `control`, oslo-2 has its output."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, file, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(55))
second = ', feeds.final.outputs = "udp://127.0.0.1:6000"' if CONTROL else ""
write(ONE_RELAY + 'oslo-1 = { site = "oslo", status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      'oslo-2 = { site = "oslo", status.listen = 7083 %s }\n' % second)
code, said = run("plan", "desk/cup.toml")
if code != 0:
    verdict("oslo-2" in said and not CONTROL, f"plan refused it: {said.strip()}")
install("source", "relay", "oslo-1", "oslo-2")
start("source", "relay", "oslo-1", "oslo-2")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
begins = int(time.time()) + 12
until(begins + 5)
nodes["oslo-1"].terminate()
until(begins + 15)
wall = json.loads(run("status", file("source"), "--json")[1])
until(begins + 37)
row = report("source", "--from", date(begins), "--to", date(begins + 15))["oslo"]
have, owed = got(sent, sinks[0].data + sinks[1].data, begins, begins + 15)
verdict(abs(row["frames_played"] - have) <= 5, f"the decoders got {have} of {owed} frames; the report says played {row['frames_played']}, "
        f"missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s; the wall said {wall['headline']!r}")

#!/usr/bin/env python3
"""After a match the operator runs `off-air`, and stops the encoder and the source. For the next match the encoder is started first, and then the source.
The plan has no matches, so off-air is to end after "30 s of a restarted input". 40 s later the encoder fails for 8 s.
Right outcome: the wall is red meanwhile, and the report has those 8 s.
With the argument `control`, the source runs all along."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, file, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode, play, udp
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.threads import later
from tests.rig.ts import frames

FPS = 30

feed = frames(clip(70))
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink = Sink(6000)
play(feed[:8 * FPS], udp())
run("off-air", file("source"))
time.sleep(4)
if not CONTROL:
    nodes["source"].terminate()
    nodes["source"].wait()
time.sleep(2)
zero, sent = time.time(), encode(feed[:44 * FPS] + feed[52 * FPS:])
if not CONTROL:
    later(2, lambda: start("source"))
until(zero + 50)
wall = json.loads(run("status", file("source"), "--json")[1])
until(zero + 80)
row = report("source", "--from", date(zero + 42), "--to", date(zero + 56))["oslo"]
told = row["frames_missed"] / FPS + row["no_input_seconds"] + row["unrecorded_seconds"]
verdict(wall["severity"] == "error" and told > 7, f"6 s into the failure the wall says {wall['headline']!r} ({wall['severity']}); of its 8 s the report has "
        f"{told:.1f} s, with {row['frames_played']} played and {len(row['gaps'])} gaps")

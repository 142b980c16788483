#!/usr/bin/env python3
"""The operator runs `off-air`, which says Done, while the encoder still sends. 5 s later all hosts lose power. They are started 25 s later for the next match.
Right outcome: the break is not owed; rome has at most its last 10 s unrecorded. With the argument `control`, the power goes 12 s after `off-air`."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, file, install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

HOSTS = "source", "relay", "rome"

feed = frames(clip(70))
write(ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
rome, zero = Sink(6001), time.time()
# A source stores its time on air at every tenth second.
ends = (int(zero) + 18) // 10 * 10 + 1
dies = ends + (12 if CONTROL else 5)
encode([frame for frame in feed if not dies - zero < frame[0] < dies + 25 - zero and frame[0] < dies + 33 - zero], 5000)
playing(rome)
until(ends)
must("off-air", file("source"))
until(dies)
for name in HOSTS:
    nodes[name].kill()
until(dies + 25)
start(*HOSTS)
playing(rome)
must("on-air", file("source"))
until(dies + 33 + 24)
row = report("source", "--from", date(dies + 1), "--to", date(dies + 24))["rome"]
verdict(row["unrecorded_seconds"] < 1, f"of 23 s that were off air, with no host and no encoder running, rome has {row['unrecorded_seconds']} s unrecorded")

#!/usr/bin/env python3
"""Two sources have one encoder and a slate. For 10 s of a match the set is split, with a source, a relay and a host of oslo on each side.
The leader's side is without the encoder, and plays the slate.
Right outcome: oslo was owed all of the match. With the argument `control`, there is no split."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, deploy, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.ts import frames

feed, sinks = frames(clip(44, mux="-omit_video_pes_length 0")), (Sink(6000), Sink(6001))
for name in ("venue", "spare"):
    os.makedirs(f"hosts/{name}/clips")
    open(f"hosts/{name}/clips/bars.ts", "wb").write(clip(10, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", "-omit_video_pes_length 0 -output_ts_offset 1000"))
zero = int(time.time()) + 4
start(*deploy(f"""name = "cup"
[feeds.final]
sources = ["venue", "spare"]
[sources]
venue = {{ address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = ["udp://127.0.0.1:5000", "clips/bars.ts?loop=1"], allow_paths = ["clips"] }}
spare = {{ address = "127.0.0.1:7010", status.listen = 7081, feeds.final.input = ["udp://127.0.0.1:5001", "clips/bars.ts?loop=1"], allow_paths = ["clips"] }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7082 }}
south = {{ address = "127.0.0.1:7011", status.listen = 7083 }}
[edges]
oslo-a = {{ site = "oslo", listen = "127.0.0.1:7002", status.listen = 7084, feeds.final.outputs = "udp://127.0.0.1:6000" }}
oslo-b = {{ site = "oslo", listen = "127.0.0.1:7012", status.listen = 7085, feeds.final.outputs = "udp://127.0.0.1:6001" }}
[matches.semi]
feeds = ["final"]
from = {date(zero + 10)}
until = {date(zero + 40)}
"""))
until(zero)
encode([frame for frame in feed if CONTROL or not 18 <= frame[0] < 28], 5000)
encode(feed, 5001)
until(zero + 18)
if not CONTROL:
    firewall("udp sport 7000-7002 udp dport 7010-7012 drop", "udp sport 7010-7012 udp dport 7000-7002 drop")
until(zero + 28)
firewall()
until(zero + 63)
row = report("venue", "--match", "semi")["oslo"]
not_owed = [one["not_owed_seconds"] for one in (row, *row["hosts"])]
verdict(row["frames_played"] > 850 and max(not_owed) < 0.04,
        f"oslo played {row['frames_played']} frames and missed {row['frames_missed']}; not owed to it, and to each host: {not_owed} s")

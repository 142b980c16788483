#!/usr/bin/env python3
"""A feed has a latency of 4 s. A reload adds an output with `offset=-2500ms`, and its decoder gets every frame that is due at it from then on.
Right outcome: an output is charged only while its edge has it, so its row of `report --outputs` has nothing missed or unrecorded.
With the argument `control`, the output has no offset."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import host, must, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

OUTPUT = "udp://127.0.0.1:6000" + "?offset=-2500ms" * (not CONTROL)
EDGE, STAYS = 'join = "127.0.0.1:7001"\nstatus.listen = 7082\noutputs = ', "udp://127.0.0.1:6001"

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nlatency = "4 s"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", EDGE + json.dumps([STAYS]))
start("source", "relay", "rome")
time.sleep(4)
sink, sent, zero = Sink(6000), encode(feed, 5000), time.time()
until(zero + 10)
open("rome.toml", "w").write('key = "rome.key"\n' + EDGE + json.dumps([STAYS, OUTPUT]))
must("reload", "rome.toml")
until(zero + 16 + 20)
(rome,) = report("source")["rome"]["hosts"]
(row,) = [row for row in rome["outputs"] if row["output"] != STAYS]
verdict(row["frames_played"] > 150 and row["frames_missed"] < 10 and row["unrecorded_seconds"] < 0.7,
        f"the decoder's first frame came {sink.times[0] - zero - 10:.2f} s after the reload; its row has {row['frames_played']} played, "
        f"{row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded")

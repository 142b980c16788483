#!/usr/bin/env python3
"""A feed has a latency of 4 s. An edge sends it to an SRT decoder with `latency=2500&ahead=1`, and a reload takes that output away.
Later the edge is frozen for 3 s.
Right outcome: an output is charged only while its edge has it, so its row of `report --outputs` has nothing missed or unrecorded.
With the argument `udp`, the output is UDP with `offset=-2500ms`. With `control`, it is SRT without `ahead=1`."""
import json, signal, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import host, must, nodes, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

OUTPUT = "udp://127.0.0.1:6000?offset=-2500ms" if "udp" in sys.argv else "srt://127.0.0.1:9000?latency=2500" + "&ahead=1" * (not CONTROL)
EDGE, STAYS = 'join = "127.0.0.1:7001"\nstatus.listen = 7082\noutputs = ', "udp://127.0.0.1:6001"

feed = frames(clip(36, mux="-omit_video_pes_length 0"))
spawn(["srt-live-transmit", "-q", "srt://:9000", "udp://127.0.0.1:6000"])
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nlatency = "4 s"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", EDGE + json.dumps([STAYS, OUTPUT]))
start("source", "relay", "rome")
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed, 5000), time.time()
until(zero + 14)
open("rome.toml", "w").write('key = "rome.key"\n' + EDGE + json.dumps([STAYS]))
must("reload", "rome.toml")
until(zero + 28)
nodes["rome"].send_signal(signal.SIGSTOP)
until(zero + 31)
nodes["rome"].send_signal(signal.SIGCONT)
until(zero + 36 + 22)
(rome,) = report("source")["rome"]["hosts"]
(row,) = [row for row in rome["outputs"] if row["output"] != STAYS]
verdict(row["frames_played"] > 200 and row["frames_missed"] < 30 and row["unrecorded_seconds"] < 1,
        f"the output that was taken away 14 s before the freeze has {row['frames_played']} played, {row['frames_missed']} missed and "
        f"{row['unrecorded_seconds']} s unrecorded; its host has {rome['frames_missed']} missed and {rome['unrecorded_seconds']} s unrecorded")

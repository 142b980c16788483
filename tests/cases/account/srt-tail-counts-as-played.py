#!/usr/bin/env python3
"""An edge sends to an SRT decoder with a latency of 2 s. A reload takes the output away, and 3 s later another brings it back.
Right outcome: the frames that the report has as played by that output are those that the decoder got.
With the argument `restart`, the edge is stopped with SIGTERM and started again instead. With `control`, one reload changes the output's `ttl`."""
import json, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import host, log, must, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

OUTPUT, EDGE = "srt://127.0.0.1:9000?latency=2000", 'join = "127.0.0.1:7001"\nstatus.listen = 7082\noutputs = '


def reload(*outputs):
    open("rome.toml", "w").write('key = "rome.key"\n' + EDGE + json.dumps(["udp://127.0.0.1:6001", *outputs]))
    must("reload", "rome.toml")


feed = frames(clip(22, mux="-omit_video_pes_length 0"))
spawn(["srt-live-transmit", "-q", "srt://:9000", "udp://127.0.0.1:6000"])
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", EDGE + json.dumps(["udp://127.0.0.1:6001", OUTPUT]))
start("source", "relay", "rome")
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed, 5000), time.time()
until(zero + 12)
if CONTROL:
    reload(OUTPUT + "&ttl=9")
elif "restart" in sys.argv:
    stop("rome")
    start("rome")
else:
    reload()
    time.sleep(3)
    reload(OUTPUT)
until(zero + 22 + 20)
had, owed = got(sent, sink.data, zero, zero + 23)
(rome,) = report("source")["rome"]["hosts"]
(row,) = [row for row in rome["outputs"] if row["output"].startswith("srt")]
logged = sum(line["frames"] for line in log("rome") if line["event"] == "output_gap")
verdict(had > 400 and row["frames_played"] - had < 10, f"the decoder got {had} of {owed} frames; its row has {row['frames_played']} played, "
        f"{row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded; {logged} frames are logged as output_gap")

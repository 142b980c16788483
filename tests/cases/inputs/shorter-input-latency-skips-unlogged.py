#!/usr/bin/env python3
"""A source takes an encoder by SRT with a latency of 2 s. A reload lowers that to 120 ms, and the encoder calls again and goes on.
Right outcome: the pictures that are lost are logged as a hole, or else as a gap that the report has as missed.
With the argument `rist`, a RIST input's buffer is lowered instead. With `restart`, the source is restarted instead of reloaded.
With `control`, the reload changes another option."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import host, log, must, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

RIST = "rist" in sys.argv
URL = "rist://@127.0.0.1:5000?buffer=" if RIST else "srt://127.0.0.1:5000?mode=listener&latency="
SOURCE = 'listen = "127.0.0.1:7000"\nstatus.listen = 7080\ninput = "' + URL + '%s"'

feed = frames(clip(22, mux="-omit_video_pes_length 0"))
host("source", "source", SOURCE % 2000)
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", 'join = "127.0.0.1:7001"\noutputs = "udp://127.0.0.1:6000"\nstatus.listen = 7082')
start("source", "relay", "rome")
spawn(["ristsender", "-i", "udp://@127.0.0.1:4000", "-o", "rist://127.0.0.1:5000"] if RIST else
      ["srt-live-transmit", "-q", "udp://127.0.0.1:4000", "srt://127.0.0.1:5000"])
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed, 4000), time.time()
until(zero + 10)
open("source.toml", "w").write('key = "source.key"\n' + SOURCE % ("2000&ttl=9" if CONTROL else 120))
if "restart" in sys.argv:
    stop("source")
    start("source")
else:
    must("reload", "source.toml")
until(zero + 24 + 20)
lacked, row = lacks(sent, sink, zero + 2, zero + 20), report("source")["rome"]
logged = sum(line["last"] - line["first"] + 1 for line in log("rome") if line["event"] == "gap")
verdict(lacked < 150 and (bool(log("rome", "hole") and row["holes"]) or min(logged, row["frames_missed"]) >= lacked - 2),
        f"the decoder lacks {lacked} of {len(feed)} pictures; {logged} are logged as gaps; the report has {row['frames_missed']} missed "
        f"and {row['unrecorded_seconds']} s unrecorded")

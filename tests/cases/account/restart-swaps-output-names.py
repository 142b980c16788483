#!/usr/bin/env python3
"""An edge sends to an SRT server. A reload lists a second output to that server before it, with another stream id and a passphrase that
the server refuses. Later the edge is restarted, with no change to its file. The first decoder plays throughout, and the second never.
Right outcome: `report --outputs` has one row with the frames that the first decoder got, and one with none played.
With the argument `control`, the new output is listed last."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import host, must, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

GOOD, BAD = "srt://127.0.0.1:9000?streamid=main", "srt://127.0.0.1:9000?streamid=backup&passphrase=not-the-right-one"
EDGE = 'join = "127.0.0.1:7001"\nstatus.listen = 7082\noutputs = '

feed = frames(clip(30, mux="-omit_video_pes_length 0"))
spawn(["srt-live-transmit", "-q", "srt://:9000", "udp://127.0.0.1:6000"])
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", EDGE + json.dumps([GOOD]))
start("source", "relay", "rome")
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed, 5000), time.time()
until(zero + 4)
open("rome.toml", "w").write('key = "rome.key"\n' + EDGE + json.dumps([GOOD, BAD] if CONTROL else [BAD, GOOD]))
must("reload", "rome.toml")
until(zero + 17)
stop("rome")
start("rome")
until(zero + 30 + 20)
had, owed = got(sent, sink.data, zero, zero + 31)
(rome,) = report("source")["rome"]["hosts"]
rows = {row["output"]: (row["frames_played"], row["frames_missed"]) for row in rome["outputs"]}
played = sorted(played for played, _ in rows.values())
verdict(had > 800 and played[0] == 0 and abs(played[-1] - had) < 20,
        f"one decoder got {had} of {owed} frames and the other none; the report has as played and missed {rows}")

#!/usr/bin/env python3
"""An edge has two feeds, and sends one of them to an SRT decoder with a latency of 2 s. A reload takes that feed out of the edge's file.
Right outcome: the output stays connected for its latency, so the frames that the report has as played by it are those that the decoder got.
With the argument `control`, the reload takes only that output away and leaves the feed."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import host, log, must, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames

OUTPUT, STAYS = "srt://127.0.0.1:9000?latency=2000", "udp://127.0.0.1:6001"
EDGE = 'join = "127.0.0.1:7001"\nstatus.listen = 7082\nfeeds.news.outputs = "udp://127.0.0.1:6002"\n'

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
spawn(["srt-live-transmit", "-q", "srt://:9000", "udp://127.0.0.1:6000"])
host("source", "source", 'listen = "127.0.0.1:7000"\nstatus.listen = 7080\nfeeds.final.input = "udp://127.0.0.1:5000"\n'
     'feeds.news.input = "udp://127.0.0.1:5002"', "--feed", "final", "--feed", "news")
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", EDGE + "feeds.final.outputs = " + json.dumps([STAYS, OUTPUT]))
start("source", "relay", "rome")
time.sleep(4)
sink, sent, zero = Sink(6000), encode(feed, 5000, 5002), time.time()
until(zero + 11)
open("rome.toml", "w").write('key = "rome.key"\n' + EDGE + f'feeds.final.outputs = "{STAYS}"\n' * CONTROL)
must("reload", "rome.toml")
until(zero + 16 + 17)
had, _ = got(sent, sink.data, zero, zero + 17)
(rome,) = report("source", "--feed", "final")["rome"]["hosts"]
(row,) = [row for row in rome["outputs"] if row["output"].startswith("srt")]
logged = sum(line["frames"] for line in log("rome") if line["event"] == "output_gap")
verdict(had > 150 and row["frames_played"] - had < 10, f"the decoder got {had} frames; its row has {row['frames_played']} played and "
        f"{row['frames_missed']} missed; {logged} frames are logged as output_gap")

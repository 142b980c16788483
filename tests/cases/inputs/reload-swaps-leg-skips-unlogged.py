#!/usr/bin/env python3
"""A source has two legs: one that is dead, and one that is 1.5 s behind the encoder. A reload puts a working, direct leg in the dead one's place, and the slow leg stays.
Right outcome: the pictures that the source leaps over are logged as a gap, and the report has them as missed.
With the argument `far`, the slow leg is the only one and is 3 s behind, and the reload only adds the direct one. With `control`, it only adds it, at 1.5 s."""
import json, sys, time

from tests.rig.case import verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import host, log, must, report, start, until
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

FAST, SLOW, DEAD = "rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002", "rtp://127.0.0.1:5004"
SOURCE = 'listen = "127.0.0.1:7000"\nstatus.listen = 7080\ninput = '

feed = frames(clip(22, mux="-omit_video_pes_length 0"))
host("source", "source", SOURCE + json.dumps([SLOW] if sys.argv[1:] else [DEAD, SLOW]))
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", 'join = "127.0.0.1:7001"\noutputs = "udp://127.0.0.1:6000"\nstatus.listen = 7082')
start("source", "relay", "rome")
time.sleep(5)
sink, zero = Sink(6000), time.time()
later(0, lambda: play(feed, rtp(udp(5000))))
later(3 if "far" in sys.argv else 1.5, lambda: play(feed, rtp(udp(5002))))
until(zero + 10)
open("source.toml", "w").write('key = "source.key"\n' + SOURCE + json.dumps([FAST, SLOW]))
must("reload", "source.toml")
until(zero + 24 + 20)
data, row = bytes(sink.data), report("source")["rome"]
lacked = sum(frame not in data for _, frame in feed)
logged = sum(line["last"] - line["first"] + 1 for line in log("rome") if line["event"] == "gap")
verdict(lacked < 120 and min(logged, row["frames_missed"]) >= lacked - 2,
        f"the decoder lacks {lacked} of {len(feed)} pictures; {logged} are logged as gaps; the report has {row['frames_missed']} missed "
        f"and {row['unrecorded_seconds']} s unrecorded")

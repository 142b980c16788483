#!/usr/bin/env python3
"""ristreceiver calls an edge's RIST listener. For 15 s nothing from the edge reaches it, while its own packets still reach the edge.
Right outcome: the report has the frames that the decoder lacks as missed.
With the argument `srt` or `rist`, the edge calls such a receiver, and the path drops only IP packets of over 1,300 bytes, as a tunnel does.
With the argument `control`, the path to the listener is cut both ways."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import host, log, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.ts import frames

receiver, output, rules = ["ristreceiver", "-i", "rist://127.0.0.1:9000", "-o"], "rist://@127.0.0.1:9000", ["udp sport 9000 drop"]
if CONTROL:
    rules.append("udp dport 9000 drop")
elif "srt" in sys.argv:
    receiver, output, rules = ["srt-live-transmit", "-q", "srt://:9000"], "srt://127.0.0.1:9000", ["udp dport 9000 meta length > 1300 drop"]
elif "rist" in sys.argv:
    receiver[2], output, rules = output, receiver[2], ["udp dport 9000 meta length > 1300 drop"]
feed = frames(clip(28, mux="-omit_video_pes_length 0"))
spawn([*receiver, "udp://127.0.0.1:6000"])
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
host("edge", "rome", f'join = "127.0.0.1:7001"\noutputs = "{output}"\nstatus.listen = 7082')
start("source", "relay", "rome")
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed, 5000), time.time()
playing(sink)
until(zero + 7)
firewall(*rules)
until(zero + 22)
firewall()
until(zero + 28 + 20)
lacked, row = lacks(sent, sink, zero + 2, zero + 29), report("source")["rome"]
warnings = [line for line in log("rome") if line["event"].startswith("output_") and line["level"] != "info"]
verdict(lacked > 300 and row["frames_missed"] > lacked - 60,
        f"the decoder lacks {lacked} of {len(sent)} frames; the report has {row['frames_played']} played, {row['frames_missed']} missed and "
        f"{row['unrecorded_seconds']} s unrecorded; the edge logged {len(warnings)} warnings of its output")

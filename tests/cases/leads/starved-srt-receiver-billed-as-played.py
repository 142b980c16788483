#!/usr/bin/env python3
"""An edge calls an SRT receiver. For 15 s the path drops IP packets of over 1,300 bytes, as a tunnel does, so the receiver gets no whole frame.
Right outcome: the report counts what each decoder got, so the frames that it lacks are not counted as played.
With the argument `control`, the path drops every packet in that time."""
import time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import host, log, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.ts import frames

feed = frames(clip(28, mux="-omit_video_pes_length 0"))
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000?mode=listener", "udp://127.0.0.1:6000"])
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("edge", "rome", 'join = "127.0.0.1:7000"\noutputs = "srt://127.0.0.1:9000"\nstatus.listen = 7082')
start("source", "rome")
time.sleep(5)
sink, sent, zero = Sink(6000), encode(feed, 5000), time.time()
playing(sink)
until(zero + 7)
firewall("udp dport 9000 drop" if CONTROL else "udp dport 9000 meta length > 1300 drop")
until(zero + 22)
firewall()
until(zero + 28 + 20)
lacked, row = lacks(sent, sink, zero - 1, zero + 30), report("source")["rome"]
if lacked < 300:
    cannot_judge(f"the decoder lacks only {lacked} frames")
warnings = [line for line in log("rome") if line["event"].startswith("output_") and line["level"] != "info"]
verdict(row["frames_played"] < len(sent) - lacked + 60,
        f"the decoder got {len(sent) - lacked} of {len(sent)} frames; the report has {row['frames_played']} played and {row['frames_missed']} missed; "
        f"the edge logged {len(warnings)} warnings of its output")

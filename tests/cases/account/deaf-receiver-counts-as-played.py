#!/usr/bin/env python3
"""ristreceiver calls an edge's RIST listener. For 15 s nothing from the edge reaches it, while its own packets still reach the edge.
Right outcome: the report has no frame as played that the decoder lacks, none as missed that it got, and the whole loss as missed or unknown.
With the argument `srt` or `rist`, the edge calls such a receiver, and the path drops only IP packets of over 1,300 bytes, as a tunnel does.
With the argument `control`, the path to the listener is cut both ways.
With `answers` as well as `srt` or `rist`, or alone, only the way back is cut."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import date, host, log, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.ts import frames

FPS = 30
receiver, output, rules = ["ristreceiver", "-i", "rist://127.0.0.1:9000", "-o"], "rist://@127.0.0.1:9000", ["udp sport 9000 drop"]
if CONTROL:
    rules.append("udp dport 9000 drop")
elif "srt" in sys.argv:
    receiver, output, rules = ["srt-live-transmit", "-q", "srt://:9000"], "srt://127.0.0.1:9000", ["udp dport 9000 meta length > 1300 drop"]
elif "rist" in sys.argv:
    receiver[2], output, rules = output, receiver[2], ["udp dport 9000 meta length > 1300 drop"]
if "answers" in sys.argv:
    rules = ["udp dport 9000 drop" if "@" in output else "udp sport 9000 drop"]
feed = frames(clip(28, rate=FPS, mux="-omit_video_pes_length 0"))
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
begins, ends = int(zero) + 4, int(zero) + 27
(had, made), row = got(sent, sink.data, begins, ends), report("source", "--from", date(begins), "--to", date(ends))["rome"]
played, missed, unknown = row["frames_played"], row["frames_missed"], round(FPS * row["unknown_seconds"])
warnings = [line for line in log("rome") if line["event"].startswith("output_") and line["level"] != "info"]
is_lost = "answers" in sys.argv or made - had > 300
# A receiver that is cut off both ways is dropped after 5 s, and the rest is known to be missed.
is_known = not CONTROL or unknown <= FPS * 7
# A receiver is back within 3 s, and the span's ends lie within a frame or two.
verdict(is_lost and is_known and 300 < made - played <= FPS * (15 + 3) and played <= had + 3 and missed <= made - had + 3
        and abs(played + missed + unknown - made) <= 3,
        f"the decoder got {had} of {made} frames; the report has {played} played, {missed} missed, {unknown} unknown and "
        f"{row['unrecorded_seconds']} s unrecorded; the edge logged {len(warnings)} warnings of its output")

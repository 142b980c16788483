#!/usr/bin/env python3
"""oslo's output has `late=500ms`, and its host is stopped eight times for 0.15 s.
Right outcome: the frames that it wrote late are in `frames_late`, on the wall too, and are neither played nor missed. With the argument `control`, it is not stopped."""
import json, re, signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import deploy, file, nodes, report, run, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.loopback.viewers import open_url
from tests.rig.ts import frames

feed, sink = frames(clip(24, mux="-omit_video_pes_length 0")), Sink(6000)
start(*deploy(ONE_SITE.replace(":6000", ":6000?late=500ms")))
sent, zero = encode(feed), time.time()
playing(sink)
first = time.time()
for _ in range(0 if CONTROL else 8):
    time.sleep(0.9)
    nodes["oslo"].send_signal(signal.SIGSTOP)
    time.sleep(0.15)
    nodes["oslo"].send_signal(signal.SIGCONT)
until(zero + 32)
metrics = open_url("http://127.0.0.1:7082/metrics").read().decode()
late, lacked = int(re.search(r"^lockstep_output_late_frames_total\S* (\d+)", metrics, re.M)[1]), lacks(sent, sink, first - 1, zero + 30)
row, (tile,) = report("source")["oslo"], json.loads(run("status", file("source"), "--json")[1])["sites"]
counts = [(one.get("frames_late"), one["frames_missed"]) for one in (row, row["hosts"][0]["outputs"][0], tile)]
verdict((CONTROL or late > 15) and set(counts) == {(late, lacked)},
        f"{late} frames left late, and the decoder lacks {lacked}; late and missed by the site's row, the output's and the wall: {counts}")

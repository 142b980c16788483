#!/usr/bin/env python3
"""The encoder dies 5 s into a match of 25 s, and a looped file takes over. The only source is killed twice meanwhile, and restarted at once.
Right outcome: `report --match` has as played only the encoder's seconds, and the file's as a slate.
With the argument `empty`, the source is not killed, but is replaced with an empty disk after the match. With `control`, it is left alone."""
import os, shutil, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, deploy, file, nodes, report, start, stop, until
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.ts import frames

FPS, STATED, EMPTY = 30, "-omit_video_pes_length 0", "empty" in sys.argv
PLAN = (ONE_SITE.replace('"udp://127.0.0.1:5000"', '["rtp://127.0.0.1:5000", "clips/bars.ts?loop=1"]')
        .replace("7080", '7080, allow_paths = ["clips"]'))

bars = clip(4, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED)
feed = frames(clip(10.5, mux=STATED + " -output_ts_offset 1000"))
# Each kill falls late in one of the record's periods of 10 s.
zero = (int(time.time() + 2) // 10 + 1) * 10
hosts = deploy(PLAN + f'[matches.cup-final]\nfeeds = ["final"]\nfrom = {date(zero + 5)}\nuntil = {date(zero + 30)}\n')
os.makedirs("hosts/source/clips")
open("hosts/source/clips/bars.ts", "wb").write(bars)
oslo = Sink(6000)
start(*hosts)
until(zero)
sent = play(feed, rtp(udp()))
for moment in () if CONTROL or EMPTY else (19, 29):
    until(zero + moment)
    nodes["source"].kill()
    nodes["source"].wait()
    start("source")
until(zero + 33)
if EMPTY:
    stop("source")
    shutil.rmtree("hosts/source/node.state")
    start("source")
until(zero + 53)
real = got(sent, oslo.data, zero + 5, zero + 30)[0] / FPS
row = report("source", file("oslo"), "--match", "cup-final")["oslo"]
verdict(real > 4 and abs(row["played_seconds"] - real) < 0.5 and row["slate_seconds"] > 12,
        f"the decoder got {real:.1f} s of the match; the report has {row['played_seconds']} s played, {row['slate_seconds']} s of a slate and {row['availability_percent']}%")

#!/usr/bin/env python3
"""Two sources have one encoder and the same slate. The encoder stops twice in a match, and the slate takes its place.
Right outcome: the time played is that of the match's frames that the decoder got. With the argument `control`, the encoder runs on."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got_pictures
from tests.rig.loopback.desk import date, deploy, report, start, until
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.ts import frames

FPS, STATED = 30, "-omit_video_pes_length 0"
bars = clip(10, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED)
feed = frames(clip(42, mux=STATED + " -output_ts_offset 1000"))
zero = int(time.time()) + 4
begins, ends = zero + 8, zero + 38
text = TWO_SOURCES + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
for port in (5000, 5001):
    text = text.replace(f'"udp://127.0.0.1:{port}"', f'["rtp://127.0.0.1:{port}", "clips/bars.ts?loop=1"], allow_paths = ["clips"]')
hosts = deploy(text)
for name in ("source", "venue"):
    os.makedirs(f"hosts/{name}/clips")
    open(f"hosts/{name}/clips/bars.ts", "wb").write(bars)
oslo, sends = Sink(6000), [udp(5000), udp(5001)]
start(*hosts)
until(zero)
sent = play([frame for frame in feed if CONTROL or frame[0] < 14 or 21 <= frame[0] < 31], rtp(lambda data: [send(data) for send in sends]))
until(ends + 23)
real, row = got_pictures(sent, oslo, begins, ends)[0] / FPS, report("source", "--match", "semi")["oslo"]
if real < 12 or not (CONTROL or row["slate_seconds"] > 8):
    verdict(False, f"could not judge: the decoder got {real:.1f} s of the match, and the slate played for {row['slate_seconds']} s")
verdict(abs(row["played_seconds"] - real) < 0.15,
        f"the decoder got {real:.2f} s of the match; the report has {row['played_seconds']} s played, {row['slate_seconds']} s of slate and {row['missed_seconds']} s missed")

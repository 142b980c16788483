#!/usr/bin/env python3
"""Two ffmpeg encoders with the same settings and different pictures are a source's legs. The backup starts 8 s before the main one, which later dies.
Right outcome: the change costs under a second, and no more is billed. With `control` the main one's stamps begin 0.1 s later."""
import json, time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

backup = frames(clip(24, "-vf vflip,negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
main = frames(clip(12, mux="-output_ts_offset 0.1" if CONTROL else ""))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(1)
later(8, lambda: play(main, rtp(udp())))
play(backup, rtp(udp(5002), 8))
time.sleep(15)
times = rig.sink.times
pauses = [(round(a - times[0], 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .2]
site = json.loads(sh(f"'{BIN}' report source.toml --json 2>/dev/null"))["sites"][0]
if VERBOSE: rig.show(30)
verdict(rig.alive() and rig.gaps() < 30, f"pauses at the edge (at, seconds): {pauses}; gaps logged: {rig.gaps()}; the report says {site['frames_missed']} missed")

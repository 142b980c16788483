#!/usr/bin/python3 -B
"""A source has three legs: the match 5 s late, the match at once, and a slate. The encoder restarts, with its stamps from the beginning, and
the slate fills in. The faster leg misses the first half second of the new run. Right outcome: no picture of the match plays twice or out of
order. With `control` the encoder's stamps run on."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

VIDEO, STATED = "-c:v libx264 -preset ultrafast -g 30 -b:v 600k", "-omit_video_pes_length 0"
slate = frames(clip(24, "-vf vflip,negate " + VIDEO, STATED))
first = frames(clip(8, VIDEO, STATED + " -output_ts_offset 100"))
second = frames(clip(12, "-vf hflip " + VIDEO, STATED + f" -output_ts_offset {109 if CONTROL else 100}"))
match = first + [(9 + t, data) for t, data in second]
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002", "rtp://127.0.0.1:5004"], outputs=[DIR + "/all.ts"])
time.sleep(1)
later(0, lambda: play([one for one in match if not 9 <= one[0] < 9.5], rtp(udp(5002))))
later(.5, lambda: play(slate, rtp(udp(5004), 8)))
time.sleep(5)
play(match[:-120], rtp(udp()))
time.sleep(1.5)
opening = lambda data: next(p for p in packets(data) if pid(p) == 0x100)
numbers = {opening(data): n for n, (_, data) in enumerate(match) if n not in (0, len(first))}
played = [numbers[p] for p in packets(open("all.ts", "rb").read()) if p in numbers]
back = [(a, b) for a, b in zip(played, played[1:]) if b <= a]
verdict(rig.alive() and len(played) > 300 and not back, f"{len(played) - len(set(played))} pictures of the match played twice; steps back: {back}")

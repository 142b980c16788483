#!/usr/bin/python3 -B
"""A source has two legs of one encoder, the first 6 s behind. The faster leg is out from a second before the encoder's restart until just
after it, and dies 3 s later. In that last second of the old run, the slower leg's path stalls once for 0.7 s, and loses nothing. Right outcome: no picture
plays twice or out of order (FRAME-2). With `control` the slower leg does not stall."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

VIDEO, STATED = "-c:v libx264 -preset ultrafast -g 30 -b:v 600k", "-omit_video_pes_length 0"
first = frames(clip(5, VIDEO, STATED + " -output_ts_offset 100"))
second = frames(clip(16, "-vf hflip " + VIDEO, STATED + " -output_ts_offset 10"))
match = first + [(5.5 + t, data) for t, data in second]
stall = 0 if CONTROL else .7
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"], outputs=[DIR + "/all.ts"])
time.sleep(1)
later(0, lambda: play([one for one in match if one[0] < 3.6 or 6 <= one[0] < 9], rtp(udp(5002))))
time.sleep(6)
play([(3.8 + stall if 3.8 < t < 3.8 + stall else t, data) for t, data in match[:-180]], rtp(udp()))
time.sleep(1.5)
opening = lambda data: next(p for p in packets(data) if pid(p) == 0x100)
numbers = {opening(data): n for n, (_, data) in enumerate(match) if n not in (0, len(first))}
played = [numbers[p] for p in packets(open("all.ts", "rb").read()) if p in numbers]
back = [(a, b) for a, b in zip(played, played[1:]) if b <= a]
verdict(rig.alive() and len(played) > 300 and not back, f"{len(played) - len(set(played))} pictures played twice; steps back: {back}")

#!/usr/bin/python3 -B
"""Two sources have one encoder, the standby 0.5 s later. After 11 s the encoder restarts, and sends its clip again from the start. The
leader is killed 0.2 s into the second run. The standby has had both runs, so it can tell them apart.

Right outcome: the edge is never dark for 3 s, and each picture of both runs plays or is logged. Control: the leader is left alone."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

FIRST_RUN_S = 11
feed = frames(clip(14, "-c:v libx264 -preset veryfast -bf 2 -g 30 -b:v 600k", "-omit_video_pes_length 0"))


def encode(port):
    play(feed[: FIRST_RUN_S * 30], rtp(udp(port)))
    time.sleep(0.5)
    play(feed, rtp(udp(port), ssrc=8, first=9000))


rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
if not CONTROL:
    later(FIRST_RUN_S + 0.67, rig.nodes["source"].kill)
later(0.5, lambda: encode(5002))
encode(5000)
time.sleep(4)
dark = max(b - a for a, b in zip(rig.sink.times, rig.sink.times[1:]))
# Each run's first picture begins with tables, so the decoder does not count it.
lost = FIRST_RUN_S * 30 + len(feed) - 2 - len(rig.sink.order_of(feed))
verdict(dark < 3 and 0 <= lost <= rig.gaps(), f"dark for {dark:.1f} s; {lost} pictures were not played, and {rig.gaps()} were logged as gaps")

#!/usr/bin/python3 -B
"""A source has two SRT legs of one stream. The second is perfect throughout. A queue on the first one's line grows to 3 s and drains again.
Right outcome: no frame is lost or late. With `rtp` the legs are RTP. With `control` the congested leg is listed second."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import SrtSender, play, rtp, udp
from tests.rig.loopback.slow_path import SlowPath
from tests.rig.threads import later
from tests.rig.ts import frames


def congest():
    for step in [*range(1, 61), *[60] * 40, *(half / 2 for half in range(120, 0, -1))]:
        path.delay = step / 20
        time.sleep(.05)
    path.delay = .01


feed = frames(clip(24, "-c:v libx264 -preset ultrafast -g 60 -b:v 2M", "-omit_video_pes_length 0", rate=60))
scheme = "rtp" if "rtp" in sys.argv else "srt"
legs = [f"{scheme}://:5100", f"{scheme}://:5110"]
rig = Chain(legs[::-1] if CONTROL else legs)
path = SlowPath(5200)
senders = [rtp(udp(port)) if scheme == "rtp" else SrtSender(f"srt://127.0.0.1:{port}", port - 1000) for port in (5200, 5110)]
time.sleep(2)
later(4, congest)
result = rig.finish(play(feed, lambda datagram: [send(datagram) for send in senders]), 3)
late = sum(delay > 1500 for delay in result.delays.values())
verdict(rig.exact(result) and not late, f"{late} frames were late; {result}; the edge logs gaps of {rig.gaps()}")

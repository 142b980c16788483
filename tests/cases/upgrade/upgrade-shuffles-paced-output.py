#!/usr/bin/env python3
"""An edge sends a constant-rate feed to hardware decoders, by UDP and by RTP with `pace=1`, and is upgraded on air a few times.
The old process holds back the last packets of its last frame, to fill a datagram with the next. It lets them go only as it closes, when
the new process has begun the next frame. So both pictures are broken at the UDP decoder, the RTP number steps back, and nothing is logged.
Right outcome: the UDP decoder has every picture whole and in order, and no RTP number steps back.
With the argument `control`, there is no upgrade."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacking_pictures, rtp_leaps
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

VIDEO = "-c:v libx264 -preset ultrafast -g 30 -b:v 1800k -minrate 1800k -maxrate 1800k -bufsize 60k -x264-params nal-hrd=cbr"
feed = frames(clip(26, VIDEO, "-muxrate 1950k -omit_video_pes_length 0", audio="-an"))
udp, rtp = Sink(6010), Sink(6020)
chain = Chain(outputs=["udp://127.0.0.1:6010?pace=1&late=1s", "rtp://127.0.0.1:6020?pace=1&late=1s"])
sent = encode(feed)
time.sleep(4)
for _ in range(0 if CONTROL else 4):
    must_upgrade("edge.toml")
    time.sleep(0.5)
while len(sent) < len(feed):
    time.sleep(0.1)
time.sleep(2)

broken = [90 + index for index in lacking_pictures(feed[90:-30], udp.data)]
back = [step for step in rtp_leaps(rtp) if step <= 0]
logged = chain.gaps() - chain.excused() + sum(line["frames"] for line in chain.log("edge", "output_gap") if "6010" in line["output"])
verdict(not broken and not back, f"pictures {broken} are not whole at the UDP decoder; RTP numbers stepped back by {back}; {logged} frames logged as lost")

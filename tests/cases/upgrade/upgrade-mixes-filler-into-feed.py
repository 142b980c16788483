#!/usr/bin/env python3
"""An edge sends a constant-rate feed to a hardware decoder, by RTP with `pace=1&fill=1`, and to a second decoder with `offset=400ms`.
It is upgraded on air. The old process has no more frames for the first output, and sends filler there until it has served the second,
under the same RTP numbers that the new process uses for the match. A receiver that takes each number once then loses pictures.
Right outcome: no RTP number is used twice or steps back, and that receiver has every frame whole.
With the argument `control`, there is no upgrade."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, datagrams, lacking_pictures, rtp_leaps
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

feed = frames(clip(14, mux="-muxrate 1000k -omit_video_pes_length 0"))
decoder, _ = Sink(6010), Sink(6020)
chain = Chain(outputs=["rtp://127.0.0.1:6010?pace=1&fill=1", "udp://127.0.0.1:6020?offset=400ms"])
sent = encode(feed)
time.sleep(6)
if not CONTROL:
    must_upgrade("edge.toml")
while len(sent) < len(feed):
    time.sleep(0.1)
time.sleep(2)

came, first = datagrams(decoder), {}
for each in came:
    first.setdefault((int.from_bytes(each[2:4], "big") - int.from_bytes(came[0][2:4], "big")) % 65536, each[12:])
twice, back = len(came) - len(first), sum(step <= 0 for step in rtp_leaps(decoder))
lacking = lacking_pictures(feed[90:-30], b"".join(first[number] for number in sorted(first)))
verdict(not twice and not back and len(lacking) <= chain.excused(),
        f"{twice} RTP numbers were used twice and {back} stepped back; the receiver lacks {len(lacking)} pictures; {chain.gaps()} logged")

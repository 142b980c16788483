#!/usr/bin/env python3
"""An edge that has an RTP output with `pkt_size=752` is upgraded on air. The new process goes
by the note that is kept for a kill, so the numbers leap about 20,000 ahead, which a receiver takes for a loss of that many datagrams.
Right outcome: the RTP numbers run on, as they do with the usual size.
With the argument `control`, the output has the usual size."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, rtp_leaps
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

feed = frames(clip(10, mux="-omit_video_pes_length 0"))
decoder = Sink(6010)
chain = Chain(outputs=["rtp://127.0.0.1:6010?late=1s" + ("" if CONTROL else "&pkt_size=752")])
sent = encode(feed)
time.sleep(4)
must_upgrade("edge.toml")
await_end(sent, feed, 2)
verdict(decoder.offsets and not rtp_leaps(decoder), f"in {len(decoder.offsets)} datagrams the RTP numbers leapt by {rtp_leaps(decoder)}")

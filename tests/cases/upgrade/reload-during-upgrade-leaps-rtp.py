#!/usr/bin/env python3
"""An edge with an RTP output with `pace` and `pkt_size` is upgraded on air. 0.4 s later, while the old process still plays, a reload changes that
output's `ttl`. The new process replaces the output that was waiting for the old one's numbers, and they are lost.
Right outcome: the RTP numbers run on, as with an upgrade or a reload alone.
With the argument `control`, the reload comes when the upgrade is over."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Sink, rtp_leaps
from tests.rig.loopback.desk import must
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.successors import upgrade
from tests.rig.threads import in_background

feed = constant_rate(14)
sink = Sink(6100)
chain = Chain(outputs=["rtp://127.0.0.1:6100?pace=1&pkt_size=940&late=1s&ttl=9"])
time.sleep(2)
sent = encode(feed)
time.sleep(4)
upgrading = in_background(upgrade, "edge.toml")
upgrading.join() if CONTROL else time.sleep(0.4)
Path("edge.toml").write_text(Path("edge.toml").read_text().replace("ttl=9", "ttl=10"))
must("reload", "edge.toml")
await_end(sent, feed)
verdict(sink.data and not rtp_leaps(sink), f"RTP numbers leapt by {rtp_leaps(sink)}")

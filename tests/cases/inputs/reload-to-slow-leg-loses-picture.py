#!/usr/bin/python3 -B
"""A reload swaps a source's only RTP input for another, which brings the same datagrams 30 ms later. It does so four times, each time to a
slower one. No path loses anything. Right outcome: no picture is lost. With `control` all inputs are in step."""
import time
from pathlib import Path

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

PORTS = range(5000, 5010, 2)
feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Chain("rtp://127.0.0.1:5000")
time.sleep(1)
for n, port in enumerate(PORTS):
    later(0 if CONTROL else .03 * n, lambda port=port: play(feed, rtp(udp(port))))
file = Path("source.toml")
for old, new in zip(PORTS, PORTS[1:]):
    time.sleep(4)
    file.write_text(file.read_text().replace(f":{old}", f":{new}"))
    sh(f"'{BIN}' reload source.toml 2>&1")
result = rig.finish(feed, 8)
verdict(rig.exact(result), f"the decoder lacks pictures {result.missing[:10]} of {result.sent}; {rig.gaps()} are logged as gaps")

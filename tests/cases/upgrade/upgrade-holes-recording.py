#!/usr/bin/env python3
"""An edge records feed a, at the usual latency, and also carries feed b at 9 s. It is upgraded on air. The old process keeps the recording
until it has played out b, while the new one's frames of a wait for the file and are dropped after 5 s. The command reports success.
Right outcome: the recording lacks no frame.
With the argument `control`, both feeds have the usual latency."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import await_start, deploy, file, start
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

feed = frames(clip(26, mux="-omit_video_pes_length 0"))
hosts = deploy(f"""name = "cup"
[feeds]
a = {{ sources = ["source"], input = "udp://127.0.0.1:5000", outputs = "a.ts" }}
b = {{ sources = ["source"], input = "udp://127.0.0.1:5001", outputs = "udp://127.0.0.1:6001", latency = "{1.2 if CONTROL else 9} s" }}
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
north = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo = {{ status.listen = 7083 }}
""")
delayed = Sink(6001)
start(*hosts)
await_start()
time.sleep(2.5)
sent = encode(feed, 5000, 5001)
playing(delayed)
time.sleep(3)
must_upgrade(file("oslo"))
await_end(sent, feed)

recorded = Path("hosts/oslo/a.ts").read_bytes()
lacking = sum(frame not in recorded for _, frame in feed[90:-1])
verdict(not lacking, f"the recording lacks {lacking} of {len(feed[90:-1])} frames")

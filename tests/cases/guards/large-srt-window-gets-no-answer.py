#!/usr/bin/env python3
"""A receiver with the right passphrase has the largest buffers and a small MTU: `fc=2000000&rcvbuf=2000000000&mss=1360`.
Right outcome: it plays, or the log says why not. With the argument `control`, it has the usual `mss`."""
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import comes_about

chain, receiver = Chain(outputs=["srt://:9000?passphrase=correct-horse-battery"]), Sink(6100)
url = "srt://127.0.0.1:9000?passphrase=correct-horse-battery&fc=2000000&rcvbuf=2000000000" + ("" if CONTROL else "&mss=1360")
spawn(["srt-live-transmit", "-q", url, "udp://127.0.0.1:6100"])
encode_clip(20, 5000)
playing(chain.sink)
comes_about(lambda: receiver.data, 8)
said = [line["message"] for line in chain.log("edge") if "refused" in line["message"]]
verdict(receiver.data or said, f"the receiver got {len(receiver.data)} bytes, and the edge logged {len(said)} refusals")

#!/usr/bin/env python3
"""A source's SRT passphrase has been changed. Two spare encoders at the venue still have the old one. They are srt-live-transmit, which calls
again at once when it is refused. The main encoder is ffmpeg, with the right passphrase, behind the same address. It is started 20 times.
Right outcome: it is let in each time. With the argument `control`, the spares call from another address."""
import subprocess
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.sandbox import spawn

chain = Chain("srt://:9000?passphrase=the-new-passphrase")
for port in (4000, 4001):
    spawn(["srt-live-transmit", "-q", f"udp://127.0.0.1:{port}",
           f"srt://127.0.0.1:9000?passphrase=the-old-passphrase&mode=caller&adapter=127.0.0.{2 if CONTROL else 1}"])
time.sleep(3)
given(any("refused" in line["message"] for line in chain.log("source")), "no call was refused")
refused = 0
for _ in range(20):
    refused += 0 != subprocess.call("ffmpeg -nostdin -v quiet -re -f lavfi -i testsrc=s=160x90:d=0.4 -f mpegts "
                                    "srt://127.0.0.1:9000?passphrase=the-new-passphrase".split(), stderr=subprocess.DEVNULL)
    time.sleep(0.4)
said = {line["message"] for line in chain.log("source") if "too many" in line["message"]}
verdict(not refused, f"the encoder with the right passphrase was refused at {refused} of 20 starts; the source said {sorted(said)[:1]}")

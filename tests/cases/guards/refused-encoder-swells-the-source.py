#!/usr/bin/env python3
"""A source listens for SRT with a latency of 8 s, and its passphrase has been changed. One encoder still has the old one. It is
srt-live-transmit, which calls again at once when it is refused. It is stopped after 10 s.
Right outcome: calls that are refused cost the source under 200 MB. With the argument `control`, it has a wrong stream id instead."""
import re
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.sandbox import spawn


def megabytes():
    return int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{chain.nodes['source'].pid}/status").read_text())[0]) // 1024


chain = Chain("srt://:9000?streamid=cup&passphrase=the-new-passphrase&latency=8000")
before = most = megabytes()
url = f"srt://127.0.0.1:9000?streamid={'cop' if CONTROL else 'cup'}&passphrase=the-old-passphrase"
encoder = spawn(["srt-live-transmit", "-q", "udp://127.0.0.1:4000", url])
ends = time.time() + 10
# It is cut short for the sake of the test's own host.
while time.time() < ends and (most := max(most, megabytes())) < 1500:
    time.sleep(0.1)
encoder.kill()
given(any("refused" in line["message"] for line in chain.log("source")), "no call was refused")
verdict(most - before < 200, f"the source had {before} MB, and then {most} MB")

#!/usr/bin/env python3
"""An SRT output's passphrase has been changed. One receiver still has the old one. It is srt-live-transmit, which calls again at once
when it is refused, and its URL asks for a large window, `fc=1000000&rcvbuf=1500000000`. It is stopped after 10 s.
Right outcome: calls that are refused cost the edge under 200 MB. With the argument `control`, it has the usual window."""
import re
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.sandbox import spawn


def megabytes():
    return int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{chain.nodes['edge'].pid}/status").read_text())[0]) // 1024


chain = Chain(outputs=["srt://:9000?streamid=tv2&passphrase=the-new-passphrase"])
before = most = megabytes()
url = "srt://127.0.0.1:9000?streamid=tv2&passphrase=the-old-passphrase" + ("" if CONTROL else "&fc=1000000&rcvbuf=1500000000")
receiver = spawn(["srt-live-transmit", "-q", url, "udp://127.0.0.1:6100"])
ends = time.time() + 10
# It is cut short for the sake of the test's own host.
while time.time() < ends and (most := max(most, megabytes())) < 1500:
    time.sleep(0.1)
receiver.kill()
given(any("refused" in line["message"] for line in chain.log("edge")), "no call was refused")
verdict(most - before < 200, f"the edge had {before} MB, and then {most} MB")

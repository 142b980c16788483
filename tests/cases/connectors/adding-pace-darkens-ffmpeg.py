#!/usr/bin/env python3
"""ffmpeg takes a constant-rate feed by RTP from an edge that has no twin. A reload adds pace=1 to that output, as an engineer does who is setting it up.
Right outcome: no RTP number comes twice, and the decoder loses a second or two at most.
With the argument `control`, the reload adds ttl=5 instead."""
import collections, time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import must, until
from tests.rig.loopback.encoders import encode_rtp
from tests.rig.loopback.sandbox import spawn

feed = constant_rate(45)
sink = Sink(6100)
rig = Chain("rtp://127.0.0.1:5000", [f"rtp://127.0.0.1:{port}?late=1s" for port in (6100, 6200)])
ffmpeg = spawn("ffmpeg -v quiet -i rtp://127.0.0.1:6200 -map 0:v -c copy -flush_packets 1 -f framecrc pictures".split())
encode_rtp(feed, 5000, zero := time.time())


def pictures_by(seconds):
    until(zero + seconds)
    return len(Path("pictures").read_text().splitlines())


given(pictures_by(15) > 300, "ffmpeg did not play")
file = Path("edge.toml")
file.write_text(file.read_text().replace("late=1s", "late=1s&" + ("ttl=5" if CONTROL else "pace=1")))
must("reload", "edge.toml")
got = -pictures_by(20) + pictures_by(40)
twice = sum(count > 1 for count in collections.Counter(each[2:4] for each in datagrams(sink)).values())
verdict(got > 950 and not twice, f"ffmpeg got {got} of the next 1000 pictures; RTP numbers leapt by {rtp_leaps(sink)}, and {twice} came twice")

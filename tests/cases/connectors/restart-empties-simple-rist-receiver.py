#!/usr/bin/env python3
"""An edge sends to librist's `ristreceiver` with the simple profile, and is restarted with its state folder. It comes back with other ports, and
about five seconds later the receiver loses its whole buffer. The edge logs nothing of that, and the report bills those frames as played.
Right outcome: from two seconds after the restart the receiver gets every frame, or the report counts those that it missed.
With `control` both ends use the main profile."""
import time

from tests.rig.case import CONTROL, given, ranges, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import date, report
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import spawn

feed = looped(20, 50, 600)
sink = Sink(6100)
chain = Chain(outputs=["rist://127.0.0.1:9010" + ("" if CONTROL else "?profile=simple")])
spawn(f"ristreceiver -p {int(CONTROL)} -i rist://@127.0.0.1:9010 -o udp://127.0.0.1:6100".split())
time.sleep(3)
sent = encode(feed)
time.sleep(6)
chain.nodes["edge"].terminate()
chain.nodes["edge"].wait()
chain.start("edge")
settled = int(time.time()) + 2
await_end(sent, feed, 8)
missing = [index for index in Result(sent, sink).missing if settled <= sent[index][0] and index < len(sent) - 5]
(row,) = (row for row in report("source", "--from", date(settled))["edge"]["hosts"][0]["outputs"] if "rist" in row["output"])
given(row["frames_played"] > 300, "the edge did not play again")
verdict(len(missing) <= row["frames_missed"] + row["unknown_seconds"] * 50 + 5,
        f"after the restart had settled, the receiver lacked frames {ranges(missing)}; the report has {row['frames_missed']} missed, and {row['unknown_seconds']} s unknown")

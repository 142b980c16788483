#!/usr/bin/env python3
"""A RIST receiver with a buffer of 3 s crashes, and is started again 2.5 s later. The new one asks for nothing that came before it. Its first answer is
taken to speak for all that left while no receiver ran, so those frames are billed as played, with no gap and no unknown time.
Right outcome: frames that left while no receiver ran are missed or unknown. With `call` the receiver calls the edge.
With `control` it is started after 4 s, which is longer than its buffer."""
import sys, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import report
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import spawn

ours, theirs = ("@", "") if "call" in sys.argv else ("", "@")
feed = looped(18, 50, 600)
sink = Sink(6100)
chain = Chain(outputs=[f"rist://{ours}127.0.0.1:9010?buffer=3000"])
command = f"ristreceiver -i rist://{theirs}127.0.0.1:9010?buffer=3000 -o udp://127.0.0.1:6100".split()
receiver = spawn(command)
time.sleep(3)
sent = encode(feed)
time.sleep(9)
receiver.kill()
time.sleep(away := 4 if CONTROL else 2.5)
spawn(command)
await_end(sent, feed, 10)
missing = len(Result(sent, sink).missing)
(row,) = (row for row in report("source")["edge"]["hosts"][0]["outputs"] if "rist" in row["output"])
given(away * 50 < missing < 500, f"the receivers lacked {missing} frames")
verdict(len(sent) - row["frames_played"] >= away * 50 - 15,
        f"no receiver ran for {away} s, and the two lacked {missing} of {len(sent)} frames; the report has {row['frames_played']} played, "
        f"{row['frames_missed']} missed, and {row['unknown_seconds']} s unknown")

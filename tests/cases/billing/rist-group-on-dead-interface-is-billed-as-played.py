#!/usr/bin/env python3
"""An edge sends RIST to a multicast group, and that interface is down for 8 s. The kernel refuses every datagram, but the output takes any error
but a full buffer for success, and a group need not answer. So nothing is logged, and every frame is billed as played.
Right outcome: the failure is logged, and those frames are missed. With `control` the output is RTP."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import report
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.sandbox import sh

feed = looped(16, 50, 600)
sh("ip link add plant type veth peer name other && ip link set plant up && ip link set other up && ip address add 192.0.2.9/24 dev plant")
chain = Chain(outputs=[f"{'rtp' if CONTROL else 'rist'}://239.2.2.3:6400?interface=plant"])
sent = encode(feed)
time.sleep(5)
sh("ip link set plant down")
time.sleep(8)
sh("ip link set plant up")
await_end(sent, feed, 9)
(row,) = (row for row in report("source")["edge"]["hosts"][0]["outputs"] if "6400" in row["output"])
logged = [line for line in chain.log("edge", "output_failed", "output_trouble") if "6400" in line["message"]]
given(row["frames_played"] > 200, "the output did not play")
verdict(logged and row["frames_played"] < len(sent) - 350,
        f"400 of {len(sent)} frames could not leave; the report has {row['frames_played']} played and {row['frames_missed']} missed, and the edge logged {len(logged)} failures")

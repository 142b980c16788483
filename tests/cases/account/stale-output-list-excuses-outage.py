#!/usr/bin/env python3
"""`lockstep apply` lends rome to another site and gives it another output; a second apply brings it back with that output. It is then
frozen for 5 s, and its decoder lacks those frames.
Right outcome: `report --outputs` has them as missed by the output that rome has, and not by the one that it gave up.
With the argument `control`, rome stays at its site."""
import signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """\
rome = { site = "%s", feeds.final.outputs = "udp://127.0.0.1:%s", status.listen = 7083 }
"""
HOSTS = "source", "relay", "rome"


def apply(*values):
    write(PLAN % values)
    must("apply", "desk/cup.toml")


feed = frames(clip(52))
write(PLAN % ("italy", 6000))
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sink, sent, zero = Sink(6001), encode(feed, 5000), int(time.time())
until(zero + 14)
apply("italy" if CONTROL else "france", 6001)
until(zero + 28)
apply("italy", 6001)
until(zero + 40)
nodes["rome"].send_signal(signal.SIGSTOP)
until(zero + 45)
nodes["rome"].send_signal(signal.SIGCONT)
until(zero + 52 + 22)
(rome,) = report("source")["italy"]["hosts"]
missed = {row["output"][-4:]: row["frames_missed"] for row in rome["outputs"]}
lacked = lacks(sent, sink, zero + 36, zero + 50)
verdict(lacked > 100 and missed["6001"] >= lacked - 5 and missed.get("6000", 0) < 5,
        f"the decoder on port 6001 lacks {lacked} frames; the report has {rome['frames_missed']} missed for the host, and by port {missed}")

#!/usr/bin/env python3
"""The hosts' dates are an hour slow. On air, all are killed, and they are back 3 s later with the right date.
Right outcome: a wrong date does not move the report's sums, so rome has no more unrecorded seconds than the run lasted.
With the argument `control`, the dates are right from the start. With `reboot`, what the hosts kept of their oscillators is gone, as after a reboot."""
import os, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import install, must, nodes, report, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

HOSTS = "source", "relay", "rome"

feed = frames(clip(36))
write(ONE_RELAY + """\
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
library = sh("faketime -f +0 printenv LD_PRELOAD").decode().strip()
os.environ.update(LD_PRELOAD=library, FAKETIME="+0" if CONTROL else "-1h", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
start(*HOSTS)
del os.environ["LD_PRELOAD"]
rome, sent, zero = Sink(6001), encode(feed, 5000), time.time()
playing(rome)
until(zero + 20)
for name in HOSTS:
    nodes[name].kill()
until(zero + 23)
for name in HOSTS if "reboot" in sys.argv else ():
    os.remove(f"hosts/{name}/node.state/clocks")
start(*HOSTS)
until(zero + 36 + 24)
row = report("source")["rome"]
verdict(row["unrecorded_seconds"] < 36, f"the feed ran for 36 s, and rome's decoder lacks {lacks(sent, rome, zero, zero + 36)} frames; "
        f"the report has {row['frames_played']} played and {row['unrecorded_seconds']} s unrecorded")

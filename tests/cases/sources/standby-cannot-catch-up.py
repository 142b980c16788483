#!/usr/bin/env python3
"""The standby is down for 35 s. Meanwhile oslo is frozen for 3 s, and later the leader is restarted. Right outcome: once the standby is back,
it catches up from the leader, which has it all on disk, and its report has oslo's missed frames.
With the argument `control`, the leader is not restarted."""
import json, signal, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, install, nodes, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(80))
write(plan().replace('["source"]', '["source", "spare"]').replace(
    "[relays]", 'spare = { address = "127.0.0.1:7003", status.listen = 7084, feeds.final.input = "udp://127.0.0.1:5001" }\n[relays]'))
run("plan", "desk/cup.toml")
install("spare", *HOSTS)
start("spare", *HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000, 5001)
time.sleep(12)
stop("spare")
time.sleep(4)
nodes["oslo"].send_signal(signal.SIGSTOP)
time.sleep(3)
nodes["oslo"].send_signal(signal.SIGCONT)
time.sleep(23)
if not CONTROL:
    stop("source")
    start("source")
time.sleep(5)
start("spare")
time.sleep(30)
leader, spare = (json.loads(sh(f"'{BIN}' report {file(host)} --site oslo --json 2>/dev/null"))["sites"][0] for host in ("source", "spare"))
verdict(leader["frames_missed"] > 60 and spare["frames_missed"] >= leader["frames_missed"] - 2,
        f"30 s after its return, the standby's report gives oslo {spare['frames_missed']} missed and {spare['unrecorded_seconds']} s unrecorded; "
        f"the leader's, {leader['frames_missed']} and {leader['unrecorded_seconds']} s")

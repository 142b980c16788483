#!/usr/bin/env python3
"""An applied plan has given oslo a `downlink`, which takes a restart, and oslo has restarted. Later its state folder's disk hangs, and it is started again,
and again whenever it fails, as by the service.
Right outcome: after 5 s it "runs as if that were empty until it answers", so its decoder plays from 15 s on.
With the argument `control`, the plan only adds an output."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got, playing
from tests.rig.loopback.desk import apply, await_start, deploy, log, nodes, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.host_faults import hang
from tests.rig.loopback.plans import plan
from tests.rig.namespaces import own_mounts
from tests.rig.ts import frames

own_mounts()
decoder = Sink(6000)
start(*deploy(plan()))
await_start()
sent = encode(frames(clip(80)), 5000)
playing(decoder)
apply(plan().replace('"udp://127.0.0.1:6000"', '["udp://127.0.0.1:6000", "udp://127.0.0.1:6002"]') if CONTROL else plan(oslo=', downlink = "100 Mbps"'))
stop("oslo")
start("oslo")
playing(decoder)
stop("oslo")
hang("hosts/oslo/node.state")
start("oslo")
began, exits = time.time(), []
while time.time() < began + 47:
    time.sleep(0.2)
    if nodes["oslo"].poll() is not None:
        exits.append(nodes["oslo"].poll())
        start("oslo")
had, owed = got(sent, decoder.data, began + 15, began + 45)
verdict(had > 0.95 * owed, f"from 15 s after its start, the decoder got {had} of {owed} frames; the edge exited with {exits}, "
        f"after {sorted({event['message'] for event in log('oslo', 'stop_cut_short')})}")

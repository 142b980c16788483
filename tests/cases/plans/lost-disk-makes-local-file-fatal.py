#!/usr/bin/env python3
"""An applied plan gives oslo a port for viewers. The site puts its own `tokens` in local.toml, which `check` and a reload accept. Then it loses its state folder, and starts again.
Right outcome: an applied plan "outlasts a lost disk", and a node that loses that folder "still runs", so the decoder plays again.
With the argument `control`, the folder is kept. With `dropped` it is kept too, but the plan first drops the viewers, and oslo is given its new folder."""
import shutil
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, log, must, nodes, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

decoder = Sink(6000)
start(*deploy(plan()))
await_start()
encode_clip(50, 5000)
playing(decoder)
apply(plan(oslo=', viewers = { listen = "127.0.0.1:8080", tokens = ["the-broadcasters-token"] }'))
Path("hosts/oslo/local.toml").write_text('[viewers]\ntokens = ["the-sites-own-token"]\n')
must("check", file("oslo"))
must("reload", file("oslo"))
time.sleep(2)
stop("oslo")
if "dropped" in sys.argv[1:]:
    deploy(plan())
elif not CONTROL:
    shutil.rmtree("hosts/oslo/node.state")
start("oslo")
time.sleep(10)
[played] = gets(2, decoder)
verdict(played, f"10 s after its start, oslo's decoder got {played} bytes in 2 s; its exit status is {nodes['oslo'].poll()}, "
        f"after {[event['message'].rsplit('/', 1)[-1][:100] for event in log('oslo', 'failed')]}")

#!/usr/bin/env python3
"""The latency is set to 1500 ms with `lockstep latency`. The source's key is then rotated as operations.md says: delete its node.key, `plan`, install
its folder, reload, and apply. Right outcome: no frame is lost and the latency holds, or a command says that the control is gone.
With the argument `control`, the relay's key is rotated instead."""
import json, os, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed, host = frames(clip(30)), "relay" if CONTROL else "source"
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(8)
run("latency", file("source"), "1500ms")
time.sleep(6)
began = time.time()
os.remove(f"desk/hosts/{host}/node.key")
said = run("plan", "desk/cup.toml")[1]
install(host)
said += run("reload", file(host))[1] + run("apply", "desk/cup.toml")[1]
time.sleep(9)
latency = json.loads(sh(f"'{BIN}' status {file('source')} --json"))["latency_ms"]
verdict(latency == 1500 or "latency" in said,
        f"the latency is now {latency} ms, no command said so, and oslo lacks {lacks(sent, sinks[0], began - 2, began + 6)} frames")

#!/usr/bin/env python3
"""`lockstep apply` gives rome a port for viewers; rome is restarted as it asks, and serves them. Then rome loses its state folder and starts again.
Right outcome: the applied plan "outlasts a lost disk", so rome serves viewers again, or at least the wall says that it does not.
With the argument `control`, the state folder is kept. With `down`, rome is down during the apply, and is to catch up when it returns."""
import json, shutil, sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import file, install, run, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"


def serves():
    return get("feeds/final/live.m3u8", 5) is not None


DOWN = "down" in sys.argv
feed = frames(clip(60))
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(7)
if DOWN:
    stop("rome")
write(plan(rome=', viewers = { listen = "127.0.0.1:8080", open = true, threads = 1 }'))
run("apply", "desk/cup.toml")
if not DOWN:
    stop("rome")
    start("rome")
    time.sleep(17)
    if not serves():
        verdict(False, "could not judge: rome did not take the plan")
    stop("rome")
    if not CONTROL:
        shutil.rmtree("hosts/rome/node.state")
start("rome")
time.sleep(20)
wall = json.loads(sh(f"'{BIN}' status {file('source')} --json"))
verdict(serves() or "restart" in json.dumps(wall["alarms"]), f"20 s after its start rome serves viewers: {serves()}; the wall says "
        f"{wall['headline']!r}, with the alarms {wall['alarms']}")

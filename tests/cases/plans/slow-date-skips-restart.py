#!/usr/bin/env python3
"""Oslo is down while a plan gives it a port for viewers, which takes a restart. It comes back with a date that is five minutes slow.
Right outcome: it "catches up when it returns, and restarts itself if it has to", so the port opens. With the argument `control`, its date is right."""
import socket
import time
from pathlib import Path

from tests.rig import native
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import apply, await_start, deploy, file, nodes, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

decoder = Sink(6000)
start(*deploy(plan()))
await_start()
encode_clip(50, 5000)
playing(decoder)
stop("oslo")
apply(plan(oslo=', viewers = { listen = "127.0.0.1:8080", open = true }'))
clock = WrongClock(Path("clock").absolute(), native.build("clock"))
clock.boot(true_oscillator_ns(), 0, 0 if CONTROL else -300 * 10**9)
nodes["oslo"] = spawn_node("oslo", file("oslo"), ["env", *(f"{key}={value}" for key, value in clock.environment.items())])
time.sleep(15)
is_open = socket.socket().connect_ex(("127.0.0.1", 8080)) == 0
verdict(is_open, f"15 s after its start the port is {'open' if is_open else 'closed'}; --check said {run_in_one_line('apply', 'desk/cup.toml', '--check')[1]!r}")

#!/usr/bin/env python3
"""While four edges are down, a plan gives each a `listen` address from which the set cannot be reached. They return, catch up, and restart themselves for it.
Right outcome: "if a new `listen` cuts a host off, it goes back to the old settings", so all play again.
With the argument `port`, the plan instead moves their status ports to ones that another program holds.
With `control`, the edges get the plan while they run, and are then restarted."""
import socket
import sys
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, log, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall

PORT = "port" in sys.argv[1:]
EDGES = "oslo", "rome", "bern", "riga"


def plan(is_new: bool) -> str:
    address, status = "127.0.0.2" if is_new and not PORT else "127.0.0.1", 7190 if is_new and PORT else 7090
    return ONE_RELAY + "".join(
        f'{name} = {{ listen = "{address}:{7010 + n}", feeds.final.outputs = "udp://127.0.0.1:{6000 + n}", status.listen = {status + n} }}\n'
        for n, name in enumerate(EDGES))


decoders = [Sink(6000 + n) for n in range(len(EDGES))]
held = [socket.create_server(("127.0.0.1", 7190 + n)) for n in range(len(EDGES))]
start(*deploy(plan(is_new=False)))
await_start()
encode_clip(70, 5000)
playing(*decoders)
firewall("ip saddr 127.0.0.2 drop")
if CONTROL:
    apply(plan(is_new=True))
stop(*EDGES)
if not CONTROL:
    apply(plan(is_new=True))
start(*EDGES)
time.sleep(40)
dark = [name for name, got in zip(EDGES, gets(2, *decoders)) if not got]
verdict(not dark, f"40 s after their return, these are dark: {dark}; these went back: {[name for name in EDGES if log(name, 'plan_refused')]}; "
                  f"these have ended: {[name for name in EDGES if log(name, 'failed')]}")

#!/usr/bin/env python3
"""The owner's plan moves rome's status port to one that another program holds, and anna's plan puts that right. Her key is then revoked by hand,
so rome returns to the owner's plan, and plays on. At its next restart it cannot take that port, "goes back" to the same settings, and ends.
Right outcome: it goes back to the port that it ran with, and plays.
With the argument `control`, anna applies nothing."""
import socket
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, apply, await_start, deploy, file, log, must, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

GOOD = plan('operators = ["anna"]')

decoder, other_program = Sink(6001), socket.create_server(("127.0.0.1", 7190))
start(*deploy(GOOD))
await_start()
encode_clip(40, 5000)
playing(decoder)
apply(GOOD.replace("7083", "7190"))
if not CONTROL:
    write(GOOD)
    must("apply", "desk/cup.toml", "--key", "desk/anna.operator-key")
time.sleep(2)
must("keys", "revoke", KEY, "anna")
must("revoke", file("source"), "anna.revocation")
time.sleep(10)
stop("rome")
start("rome")
time.sleep(6)
[got] = gets(2, decoder)
verdict(got, f"6 s after the restart, in 2 s the decoder got {got} bytes; rome logged {[event['message'] for event in log('rome', 'plan_refused', 'failed')]}")

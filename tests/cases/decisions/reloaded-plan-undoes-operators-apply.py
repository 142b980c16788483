#!/usr/bin/env python3
"""An operator applies a plan that moves Rome's output to another decoder. The owner, who has not heard of that, adds a site to the old plan and rolls it
out with `plan` and reloads. The owner then runs `apply`, without --force. It succeeds with no word of the operator's change, and Rome's decoder goes dark.
Right outcome: `apply` refuses, since the folder does not know of the operator's change, and the decoder plays on.
With the argument `control`, the servers are not reloaded."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, done, file, run_in_one_line, start, write
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.plans import plan

TOP = 'operators = ["ann"]'
start(*deploy(plan(TOP)))
Encoder(Stream(1), Leg(5000, "udp"))
decoder = Sink(6002)
await_start()
time.sleep(4)
write(plan(TOP, port=6002), "ann")
for name in ("cup.admitted", "ann.operator-key"):
    shutil.copy(f"desk/{name}", "ann")
done("apply", "ann/cup.toml")
playing(decoder)
deploy(plan(TOP, tail="paris = { status.listen = 7085 }"))
for name in () if CONTROL else ("source", "relay"):
    run_in_one_line("reload", file(name))
time.sleep(3)
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(3)
[got] = gets(2, decoder)
verdict(got > 0, f"Rome's decoder got {got} bytes after the owner's apply, which exited with {code} and said {said[:120]!r}")

#!/usr/bin/env python3
"""`apply` moves rome's output to another decoder, at a moment when rome's own file cannot be read. The file is back a moment later, unchanged. Rome is then reloaded, and restarted.
Right outcome: a planned edge plays only once it has its latest settings, so the new decoder plays; or at least the reason that it gives for refusing is still true.
With the argument `control`, the file is away just before `apply`."""
import os, time

from tests.rig.case import CONTROL, cannot_judge, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, done, file, run, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

start(*deploy(plan()))
await_start()
old, new = Sink(6001), Sink(6002)
encode_clip(80, 5000)
playing(old)
write(plan(port=6002))
os.rename(file("rome"), "aside")
if not CONTROL:
    run("apply", "desk/cup.toml")
time.sleep(1)
os.rename("aside", file("rome"))
if CONTROL:
    run("apply", "desk/cup.toml")
time.sleep(10)
done("reload", file("rome"))
stop("rome")
start("rome")
time.sleep(12)
of_old, of_new = gets(3, old, new)
if not of_old and not of_new:
    cannot_judge("rome did not play again")
blames_file = os.path.abspath(file("rome")) in run("apply", "--check", "desk/cup.toml")[1]
verdict(of_new or not blames_file, f"12 s after the restart the removed decoder got {of_old} bytes in 3 s, and the new one {of_new}; "
        f"`apply --check` {'still blames' if blames_file else 'does not blame'} the file that rome has just started from")

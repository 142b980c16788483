#!/usr/bin/env python3
"""A taker's secret has leaked, and it sends a new `public_key`. An operator, who has no admitting key, puts that in the plan and applies it.
Right outcome: the old key gets no more of the feed, or `apply` fails, as for any other change that needs the admitting key.
With the argument `control`, the owner applies it. With `missing` the owner does too, but another host's node.key is not in the plan's folder."""
import os
import shutil
import sys
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, deploy, run, run_in_one_line, start, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan


def plan_for(secret):
    [line] = [line for line in run("keys", "make", "-o", secret)[1].splitlines() if line.startswith("public_key")]
    return plan(top='operators = ["ann"]', oslo=", " + line)


decoder = Sink(6000)
hosts = deploy(plan_for("leaked.secret"))
shutil.copy("leaked.secret", "hosts/oslo/node.secret")
start(*hosts)
await_start()
encode_clip(45, 5000)
playing(decoder)
if "missing" in sys.argv[1:]:
    os.remove("desk/hosts/rome/node.key")
elif not CONTROL:
    os.remove("desk/cup.admitting-key")
    shutil.rmtree("desk/hosts")
write(plan_for("new.secret"))
code, said = run_in_one_line("apply", "desk/cup.toml")
time.sleep(8)
[played] = gets(2, decoder)
verdict(code != 0 or not played, f"apply gave {code} and said {said!r}; 8 s later the old key got {played} bytes in 2 s; "
        f"--check said {run('apply', 'desk/cup.toml', '--check')[1].splitlines()[0]!r}")

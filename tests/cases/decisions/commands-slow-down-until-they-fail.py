#!/usr/bin/env python3
"""All three servers are well, and no two commands overlap. A monitor asks a relay with `lockstep keepers`, five times between any two of the operator's commands.
The operator pins and unpins an edge beside the source, up to 60 times.
Right outcome: each command is done, and within 5.5 s, as the monitor has just said that changes can be made.
With the argument `control`, the monitor asks the source."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, run_in_one_line, start
from tests.rig.loopback.plans import THREE_SITES_WITH_RIGHTS

deploy(THREE_SITES_WITH_RIGHTS)
start("source", "north", "south")
await_start()
time.sleep(3)
done("on-air", file("source"))
seconds, refusals, ends = [], [], time.time() + 130
while len(seconds) < 60 and not refusals and time.time() < ends:
    for _ in range(5):
        done("keepers", f"127.0.0.1:{7000 if CONTROL else 7001}", "--key", KEY)
    began = time.time()
    code, said = run_in_one_line("unpin", file("source"), "oslo") if len(seconds) % 2 else run_in_one_line("pin", file("source"), "oslo", "south")
    seconds.append(time.time() - began)
    refusals += [said] * (code != 0)
slow = sum(one > 5.5 for one in seconds)
verdict(not refusals and slow < 2, f"of {len(seconds)} commands the first five took {sum(seconds[:5]) / 5:.1f} s each and the last five {sum(seconds[-5:]) / 5:.1f} s; "
        f"{slow} took over 5.5 s, and {len(refusals)} failed {refusals}")

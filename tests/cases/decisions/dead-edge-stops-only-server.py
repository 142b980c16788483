#!/usr/bin/env python3
"""A set's only server is its source, with two edges. The source is stopped for the night, and meanwhile Rome's edge is taken away. The source starts again
with its own disk, and Oslo runs. The owner takes Rome out of the plan and applies that, with the admitting key.
Right outcome: the plan is applied, as it is when it removes a lost server, and commands work again.
With the argument `control`, Rome's edge goes while the source runs."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, done, file, run_in_one_line, start, stop, write
from tests.rig.loopback.plans import ONE_SITE, TWO_SITES, without_relays

start(*deploy(without_relays(TWO_SITES)))
await_start()
time.sleep(4)
done("off-air", file("source"))
for name in ("rome", "source") if CONTROL else ("source", "rome"):
    time.sleep(5)
    stop(name)
start("source")
time.sleep(5)
write(without_relays(ONE_SITE))
applied, said = run_in_one_line("apply", "desk/cup.toml")
code, _ = run_in_one_line("on-air", file("source"))
verdict(applied == 0 and code == 0, f"apply said {said[:190]!r}; then on-air exited with {code}")

#!/usr/bin/env python3
"""A set's only server is its source. Its two edges are switched off between match days. The owner adds a site as docs/operations.md says:
list it, apply, and start it with hosts/NAME. `apply` says that its outcome is unknown, also when it is repeated, and writes no node file, though the plan is in force.
Right outcome: the new site's folder is written, so that it can be started, as under 0.3.0. It could then hold the second copy.
With the argument `control`, the edges run."""
import os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, deploy, done, file, run_in_one_line, start, stop, write
from tests.rig.loopback.plans import TWO_SITES, without_relays

start(*deploy(without_relays(TWO_SITES)))
await_start()
time.sleep(4)
done("off-air", file("source"))
if not CONTROL:
    stop("oslo", "rome")
write(without_relays(TWO_SITES) + "paris = { status.listen = 7085 }\n")
tries = [run_in_one_line("apply", "desk/cup.toml") for _ in range(2)]
applied = run_in_one_line("history", file("source"))[1].count("the plan is applied")
files = sorted(os.listdir("desk/hosts/paris"))
verdict("node.toml" in files, f"the new site's folder has {files}, and the log {applied} applied plans; the second apply said {tries[1][1][:170]!r}")

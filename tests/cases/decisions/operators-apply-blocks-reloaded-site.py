#!/usr/bin/env python3
"""An operator applies a plan that only moves Rome's output, and gives the owner that plan. The owner adds a site and a match to it, and rolls that out
as docs/manual/guide.md does, with `plan` and reloads. The owner's plan has all of the operator's change, and undoes nothing.
Right outcome: the servers take it, as under 0.3.0.
With the argument `control`, the owner has applied the first change."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.desk import await_start, date, deploy, done, file, run_in_one_line, start, write
from tests.rig.loopback.plans import plan

TOP = 'operators = ["ann"]'
start(*deploy(plan(TOP)))
await_start()
time.sleep(4)
folder = "desk" if CONTROL else "ann"
write(plan(TOP, port=6002), folder)
for name in () if CONTROL else ("cup.admitted", "ann.operator-key"):
    shutil.copy(f"desk/{name}", folder)
done("apply", f"{folder}/cup.toml")
deploy(plan(TOP, port=6002, tail=f'paris = {{ status.listen = 7085 }}\n[matches.derby]\nfeeds = "final"\nfrom = {date(time.time() + 600)}'))
reloads = [run_in_one_line("reload", file(name)) for name in ("source", "relay")]
time.sleep(3)
is_listed = "derby" in run_in_one_line("controls", file("source"))[1]
verdict(is_listed and not any(code for code, _ in reloads), f"the match is {'' if is_listed else 'not '}in force; the reload said {reloads[0][1][:200]!r}")

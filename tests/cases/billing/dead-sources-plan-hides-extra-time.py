#!/usr/bin/env python3
"""The leader dies in a match, the standby takes over, and the match is extended. The report is made from the dead leader's folder and a backup of the standby's record.
The leader's old copy of the log overrules the later end in that record, so the extra time is not billed, and no remark says so.
Right outcome: naming one more record takes nothing away. The report has the same frames as that of the backup alone.
With the argument `control`, the leader dies after the extension."""
import json
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, done, file, kill, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.state_folders import copy_disk

feed = Feeds(70, "a", kbps=100).clips["a"]
zero = int(time.time()) + 10
start(*deploy(TWO_SOURCES.replace("[edges]", 'south = { address = "127.0.0.1:7002", status.listen = 7089 }\n[edges]')
              + match("derby", "final", zero, zero + 20) + '[[rights]]\nmatches = "derby"\nto = "oslo"\n'))
await_start()
decoder = Sink(6000)
encode(feed, 5000, 5001)
until(zero)
done("apply", "desk/cup.toml")
steps = [lambda: kill("venue"), lambda: done("extend", file("source"), "derby", "10s")]
for at, step in zip((11, 14), reversed(steps) if CONTROL else steps):
    until(zero + at)
    step()
until(zero + 52)
copy_disk("hosts/source/node.state/as-run", "backup")


def played(*records: str) -> int:
    rows = json.loads(sh(f"'{case.BIN}' report {' '.join(records)} --match derby --json"))["sites"]
    return sum(row["frames_played"] for row in rows)


alone, both = played("backup"), played(file("venue"), "backup")
given(alone > 850, f"Oslo played only {alone} frames")
verdict(both >= alone, f"the standby's backup bills {alone} frames of the match, and with the dead leader's folder beside it {both}")

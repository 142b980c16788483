#!/usr/bin/env python3
"""An edge is upgraded on air, and the new process dies 2.2 s after its start, in its trial, when it alone plays. This happens twice. The old version
comes back, and the decoder misses a few frames. The edge's own report leaves out those and a second that was played, and shows nothing missed or unrecorded.
Right outcome: both reports account for every frame, as played, missed or unrecorded.
With the argument `control`, the new process is left alone."""
import os
import signal
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import report
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.successors import processes, upgrade
from tests.rig.threads import in_background


def kill_successor(index):
    while len(processes("edge")) <= index:
        time.sleep(0.005)
    time.sleep(2.2)
    os.kill(processes("edge")[index], signal.SIGKILL)


feed = looped(22, 50, 1000)
chain = Chain()
time.sleep(2)
sent = encode(feed)
for _ in range(2):
    time.sleep(5)
    if not CONTROL:
        in_background(kill_successor, len(processes("edge")))
    code, said = upgrade("edge.toml")
    given(bool(code) != CONTROL, said)
await_end(sent, feed)
result = chain.finish(sent, 15)
rows = {name: report(name)["edge"] for name in ("source", "edge")}
billed = {name: (row["frames_played"], row["frames_missed"], row["unrecorded_seconds"]) for name, row in rows.items()}
got = result.sent - len(result.missing)
verdict(all(played + missed + 50 * unrecorded >= result.sent - 10 for played, missed, unrecorded in billed.values()),
        f"the decoder got {got} of {result.sent} frames; played, missed and unrecorded seconds: {billed}; "
        f"joining at the edge: {rows['edge']['joining_seconds']} s")

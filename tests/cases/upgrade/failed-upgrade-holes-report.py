#!/usr/bin/env python3
"""An edge is upgraded on air, and the new process dies 0.3 s after its start. The old version plays on, and the decoder misses nothing.
The operator tries four times in a row. The source's report then lacks seconds that were played, and calls them unrecorded.
Right outcome: the report counts every frame that the decoder got, at the source and at the edge.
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
    time.sleep(0.3)
    os.kill(processes("edge")[index], signal.SIGKILL)


feed = looped(22, 50, 1000)
chain = Chain()
time.sleep(2)
sent = encode(feed)
for _ in range(4):
    time.sleep(0.5 if _ else 4)
    if not CONTROL:
        in_background(kill_successor, len(processes("edge")))
    code, said = upgrade("edge.toml")
    given(bool(code) != CONTROL, said)
await_end(sent, feed)
result = chain.finish(sent, 15)
rows = {name: report(name)["edge"] for name in ("source", "edge")}
billed = {name: (row["frames_played"], row["frames_missed"], row["unrecorded_seconds"]) for name, row in rows.items()}
got = result.sent - len(result.missing)
verdict(all(played >= got - 3 for played, _, _ in billed.values()), f"the decoder got {got} of {result.sent} frames; played, missed and unrecorded seconds: {billed}")

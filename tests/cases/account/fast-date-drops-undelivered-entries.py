#!/usr/bin/env python3
"""Oslo's date is a month ahead, which moves no frame. The source is stopped late in a match, and Oslo's edge restarts before the source is back.
The edge judges its undelivered entries by its own date, takes them for old, and never hands them in.
Right outcome: as docs/reports.md says, an edge hands in its entries even after a restart, and a wrong date changes no totals.
With the argument `control`, Oslo's date is right."""
import os
import signal
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, deploy, file, nodes, report, start, stop, until
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.successors import running


def start_oslo() -> None:
    nodes["oslo"] = spawn_node("oslo", file("oslo"), ["env", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "faketime", "-f", "+0" if CONTROL else "+30d"])


feeds = Feeds(70, "a", kbps=100)
# An entry ends at each ten seconds, so the source stops while a long one is open.
zero = (int(time.time()) + 22) // 10 * 10
deploy(feeds.plan('[edges]\noslo = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                  + match("final", "a", zero, zero + 19) + '[[rights]]\nmatches = "final"\nto = "oslo"\n'))
start("source", "north", "south")
start_oslo()
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + 18)
stop("source")
until(zero + 25)
os.kill(running("oslo")[0], signal.SIGTERM)
nodes["oslo"].wait()
start_oslo()
until(zero + 28)
start("source")
until(zero + 55)
own, billed = report("oslo")["oslo"], report("source", "--match", "final")["oslo"]
given(own["frames_played"] > 500, f"Oslo played only {own['frames_played']}")
verdict(billed["frames_played"] > 500, f"Oslo got {len(set(feeds.shown(decoder)) & feeds.between('a', zero, zero + 19))} frames of the match; "
                                       f"the source's report has {billed['frames_played']}, and {billed['unrecorded_seconds']} s unrecorded")

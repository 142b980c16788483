#!/usr/bin/env python3
"""Rome has played a semi-final. A plan then adds the final, for Oslo only, with its kick-off mistyped into the past, and is corrected seconds later.
`report --all-matches` has a part `final@...` for good, which reaches back to the mistyped time and bills Rome's semi-final once more.
Right outcome: each frame that Rome played is billed once, under the semi-final.
With the argument `control`, the kick-off is right at once."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(50, "a", kbps=100)
zero = int(time.time()) + 10
plan = feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                  'oslo = { feeds.a.outputs = "udp://127.0.0.1:6002", status.listen = 7091 }\n'
                  + match("semi", "a", zero, zero + 10) + '[[rights]]\nmatches = "semi"\nto = ["rome", "oslo"]\n')
start(*deploy(plan))
await_start()
decoder, other = Sink(6000), Sink(6002)
feeds.play()
for at, kick_off in (14, 3600 if CONTROL else -3600), (18, 3600):
    until(zero + at)
    apply(plan + match("final", "a", zero + kick_off, zero + 10800) + '[[rights]]\nmatches = "final"\nto = "oslo"\n')
until(zero + 38)
got = len(feeds.shown(decoder))
given(got > 250, f"Rome got {got} frames")
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], int(row["frames_played"])) for row in rows if row["site"] == "rome"]
verdict(sum(played for _, played in billed) <= got + 10, f"Rome got {got} frames; --all-matches bills it {billed}")

#!/usr/bin/env python3
"""Two matches kick off together, and the plan has their feeds the wrong way round. That is corrected two seconds in. Rome has a right only to the derby.
Each match's report keeps both feeds for all of its time, so Rome is billed for all of the final too, which it had no right to.
Right outcome: what a feed carries after a match has left it is not billed under that match.
With the argument `control`, the plan is corrected before kick-off."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(55, "a", "b", kbps=100)
zero = int(time.time()) + 14


def plan(derby: str, final: str) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", feeds.b.outputs = "udp://127.0.0.1:6002", status.listen = 7090 }\n'
                      + match("derby", derby, zero, zero + 20) + match("final", final, zero, zero + 20)
                      + match("later-a", "a", zero + 900, zero + 999) + match("later-b", "b", zero + 900, zero + 999)
                      + '[[rights]]\nmatches = ["derby", "later-a", "later-b"]\nto = "rome"\n')


start(*deploy(plan("a", "b")))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero + (-5 if CONTROL else 2))
apply(plan("b", "a"))
until(zero + 42)
got = sum(len(feeds.shown(decoder)) for decoder in decoders)
given(got > 450, f"Rome got {got} frames")
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], row["feed"], int(row["frames_played"])) for row in rows]
verdict(sum(row[2] for row in billed) <= got + 10, f"Rome got {got} frames; --all-matches bills it {billed}")

#!/usr/bin/env python3
"""A match is moved to a spare feed halfway. Afterwards its kick-off is corrected by a second. Its first feed's rows vanish from the report.
Right outcome: a feed that a match has left keeps its rows, up to that moment.
With the argument `control`, the kick-off stays."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(45, "a", "b", kbps=100)
zero = int(time.time()) + 10


def plan(*names: str, kick_off: int = 0) -> str:
    final = match("final", "?", zero + kick_off, zero + 16).replace('"?"', str(list(names)))
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", feeds.b.outputs = "udp://127.0.0.1:6002", status.listen = 7090 }\n'
                      + final + match("later-a", "a", zero + 900, zero + 999) + match("later-b", "b", zero + 900, zero + 999)
                      + '[[rights]]\nmatches = ["final", "later-a", "later-b"]\nto = "rome"\n')


start(*deploy(plan("a")))
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero + 8)
apply(plan("b"))
until(zero + 26)
apply(plan("b", kick_off=0 if CONTROL else -1))
until(zero + 38)
got = [len(feeds.between(name, zero, zero + 16) & set(feeds.shown(decoder))) for name, decoder in zip("ab", decoders)]
given(min(got) > 100, f"Rome got {got} frames")
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], row["feed"], int(row["frames_played"])) for row in rows]
verdict(abs(sum(row[2] for row in billed) - sum(got)) <= 45, f"Rome got {got} frames of a and b; --all-matches bills it {billed}")

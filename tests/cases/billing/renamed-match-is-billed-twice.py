#!/usr/bin/env python3
"""A match is planned under a placeholder, `semi-1`. Near its end, a plan gives it its real name, with the same feed, times and rights.
Right outcome: --all-matches bills no frame twice.
With the argument `control`, it is renamed before its kick-off."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(55, "a", kbps=100)
zero = int(time.time()) + 14


def plan(name: str) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }\n'
                      + match(name, "a", zero, zero + 20) + f'[[rights]]\nmatches = "{name}"\nto = "rome"\n')


start(*deploy(plan("semi-1")))
await_start()
decoder = Sink(6000)
feeds.play()
until(zero + (-7 if CONTROL else 15))
apply(plan("norway-italy"))
until(zero + 40)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], int(row["frames_played"])) for row in rows]
got = len(feeds.between("a", zero, zero + 20) & set(feeds.shown(decoder)))
verdict(sum(frames for _, frames in billed) < got + 30, f"Rome got {got} frames of the match; --all-matches bills it {billed}")

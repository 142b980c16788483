#!/usr/bin/env python3
"""Oslo's only host carries the second of two overlapping matches, and is then granted the first, which displaces nothing. A plan now adds its twin.
Right outcome: both carry the second match. With the argument `control`, the twin is in the plan from the start, though it starts just as late."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, install, run_in_one_line, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match

feeds = Feeds(60, "a", "b")
zero = int(time.time())
ALONE = TWINS if CONTROL else TWINS[: TWINS.index("oslo-2")]


def plan(edges: str, *matches: str) -> str:
    times = match("first", "a", zero - 120, zero + 900) + match("second", "b", zero - 60, zero + 900)
    return feeds.plan(f'{edges}{times}[[rights]]\nmatches = {list(matches)}\nto = "oslo"\n')


deploy(plan(ALONE, "second"))
start("source", "north", "south", "oslo-1")
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero + 6)
apply(plan(ALONE, "first", "second"))
until(zero + 16)
apply(plan(TWINS, "first", "second"))
install("oslo-2")
start("oslo-2")
until(zero + 38)
late = feeds.between("a", zero + 32, zero + 99) | feeds.between("b", zero + 32, zero + 99)
one, other = ({feed for feed, _ in late.intersection(feeds.shown(decoder))} for decoder in decoders)
given(one and other, "the twins did not play")
verdict(one == other, f"oslo-1 carried {sorted(one)} and oslo-2 {sorted(other)}; status says {run_in_one_line('status', file('source'))[1][:200]!r}")

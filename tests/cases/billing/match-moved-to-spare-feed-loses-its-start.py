#!/usr/bin/env python3
"""Half-way through a match, the plan moves it to a spare feed. Rome has a right to the match, and its decoders get nearly all of it.
`report --match` and `--all-matches` then have only the spare feed, and call the first half `not_owed_seconds`.
Right outcome: no plan changes what has begun, so the match's rows hold every frame of it that Rome got.
With the argument `control`, the plan adds the spare feed to the match and leaves the first."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, report_by_feed, start, until
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(55, "a", "b", kbps=100)
zero = int(time.time()) + 10


def plan(on: str) -> str:
    return feeds.plan('[edges]\nrome = { feeds.a.outputs = "udp://127.0.0.1:6000", feeds.b.outputs = "udp://127.0.0.1:6002", status.listen = 7090 }\n'
                      + match("final", "FEEDS", zero, zero + 20).replace('"FEEDS"', on) + '[[rights]]\nmatches = "final"\nto = "rome"\n')


start(*deploy(plan('"a"')))
await_start()
decoders = {"a": Sink(6000), "b": Sink(6002)}
feeds.play()
until(zero + 11)
apply(plan('["a", "b"]' if CONTROL else '"b"'))
until(zero + 42)
got = {name: len(set(feeds.shown(sink)) & feeds.between(name, zero, zero + 20)) for name, sink in decoders.items()}
given(min(got.values()) > 150, f"Rome got {got}")
rows = report_by_feed("source", "--match", "final")
billed = {feed: (row["frames_played"], row["not_owed_seconds"]) for (_, feed), row in rows.items()}
verdict(sum(played for played, _ in billed.values()) >= sum(got.values()) - 10,
        f"Rome got these frames of the match: {got}; its report has these frames played and seconds not owed: {billed}")

#!/usr/bin/env python3
"""During the match `semi`, a plan adds `matchday`, with the same feed and kick-off and a later end, for Oslo. The plan has both side by side
until `semi` is over, and a later one tidies `semi` away.
Right outcome: --all-matches has every match that has begun, so `semi` stays. With the argument `control`, it is not tidied away."""
import csv
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, file, start, until
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.situations.channels import Feeds, match

feeds = Feeds(60, "a", kbps=100)
zero = int(time.time()) + 14
EDGES = """[edges]
rome = { feeds.a.outputs = "udp://127.0.0.1:6000", status.listen = 7090 }
oslo = { feeds.a.outputs = "udp://127.0.0.1:6001", status.listen = 7091 }
"""
SEMI = match("semi", "a", zero, zero + 15) + '[[rights]]\nmatches = "semi"\nto = "rome"\n'
DAY = match("matchday", "a", zero, zero + 26) + '[[rights]]\nmatches = "matchday"\nto = "oslo"\n'

start(*deploy(feeds.plan(EDGES + SEMI)))
await_start()
decoders = Sink(6000), Sink(6001)
feeds.play()
until(zero + 5)
apply(feeds.plan(EDGES + SEMI + DAY))
until(zero + 30)
if not CONTROL:
    apply(feeds.plan(EDGES + DAY))
until(zero + 40)
rows = csv.DictReader(sh(f"'{case.BIN}' report {file('source')} --all-matches").decode().splitlines())
billed = [(row["match"], int(row["frames_played"])) for row in rows if row["site"] == "rome"]
verdict("semi" in dict(billed), f"Rome had a right only to `semi`; --all-matches bills it {billed}")

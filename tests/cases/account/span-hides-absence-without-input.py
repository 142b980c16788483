#!/usr/bin/env python3
"""In a match the encoder fails, and then the only source is down for 28 s. rome is down for most of that. Then all is back.
Right outcome: reports on three spans that follow each other add up to the report on the whole.
With the argument `control`, the encoder does not fail."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, must, report, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """\
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
feed, sinks = frames(clip(70)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(PLAN + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero)}\nuntil = {date(zero + 600)}\n')
must("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
until(zero)
encode([(t, data) for t, data in feed if CONTROL or not 12 < t < 52])
until(zero + 17)
stop("source")
until(zero + 20)
stop("rome")
until(zero + 45)
start("source", "rome")
until(zero + 76)


def unrecorded(begins, ends):
    rows = report("source", "--from", date(zero + begins), "--to", date(zero + ends))
    return [rows.get(site, {}).get("unrecorded_seconds", 0) for site in ("oslo", "rome")]


whole, parts = unrecorded(5, 62), [unrecorded(*span) for span in ((5, 22), (22, 42), (42, 62))]
sums = [round(sum(site), 1) for site in zip(*parts)]
verdict(all(abs(one - other) < 2 for one, other in zip(whole, sums)), f"oslo and rome have {whole} s unrecorded in the whole, and {sums} s in its parts {parts}")

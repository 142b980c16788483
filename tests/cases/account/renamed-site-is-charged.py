#!/usr/bin/env python3
"""An applied plan renames the site of two twins from north to nord. They are restarted one after the other, so the decoders miss nothing.
Right outcome: no row of the report has missed frames or unrecorded time for the site, and the rows' frames add up to what the decoders got.
With the argument `control`, the site keeps its name."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30


def plan(site):
    write(ONE_RELAY + "".join(f'host-{n} = {{ site = "{site}", status.listen = {7082 + n}, feeds.final.outputs = "udp://127.0.0.1:600{n}" }}\n' for n in (0, 1)))


feed = frames(clip(85))
plan("north")
run("plan", "desk/cup.toml")
install("source", "relay", "host-0", "host-1")
start("source", "relay", "host-0", "host-1")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
# Entries end at each tenth second.
begins = (int(time.time()) + 19) // 10 * 10
until(begins + 8)
plan("north" if CONTROL else "nord")
run("apply", "desk/cup.toml")
for moment, host in ((14, "host-0"), (20, "host-1")):
    until(begins + moment)
    nodes[host].terminate()
    nodes[host].wait()
    start(host)
until(begins + 50)
rows = report("source", "--from", date(begins), "--to", date(begins + 28))
have, owed = got(sent, sinks[0].data + sinks[1].data, begins, begins + 28)
verdict(abs(sum(row["frames_played"] for row in rows.values()) - have) < 10 and all(row["unrecorded_seconds"] < 1 for row in rows.values()),
        f"the decoders got {have} of {owed} frames; the report has " +
        ", ".join(f"{site} {row['frames_played']} played and {row['unrecorded_seconds']} s unrecorded" for site, row in rows.items()))

#!/usr/bin/env python3
"""The only source is stopped between two matches, and is back just after the second. oslo has the right to the matches, and rome to the
feed. Neither gets a frame of the second match, and "the feed is owed ... all through a --match".
Right outcome: `report --match` has the match's 15 s as missed or unrecorded at both.
With the argument `frozen`, the source is paused instead. With the argument `control`, it is back 3 s before the match ends."""
import signal, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import date, install, nodes, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

FPS = 30
desk.PATIENCE_S = 40

FROZEN = "frozen" in sys.argv[1:]
feed = frames(clip(60))
first = int(time.time()) + 10
begins, ends = first + 25, first + 40
write(ONE_RELAY + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      f'[matches.early]\nfeeds = ["final"]\nfrom = {date(first)}\nuntil = {date(first + 6)}\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["early", "semi"]\n[[rights]]\nto = ["rome"]\nfeeds = ["final"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks = Sink(6000), Sink(6001)
encode(feed[:17 * FPS])
until(begins - 10)
nodes["source"].send_signal(signal.SIGSTOP if FROZEN else signal.SIGTERM)
until(begins - 3)
encode([(t - 32, data) for t, data in feed[32 * FPS:51 * FPS]])
until(ends + (-3 if CONTROL else 3))
nodes["source"].send_signal(signal.SIGCONT) if FROZEN else start("source")
until(ends + 25)
rows = report("source", "--match", "semi")
told = {site: (row["frames_played"] + row["frames_missed"]) / FPS + row["unrecorded_seconds"] + row["joining_seconds"] + row["no_input_seconds"]
        for site, row in rows.items()}
verdict(len(told) == 2 and min(told.values()) > 13, "of the match's 15 s, " + "; ".join(
    f"{site} has {row['frames_played']} frames played, {row['frames_missed']} missed, {row['unrecorded_seconds']} s unrecorded and {row['joining_seconds']} s joining"
    for site, row in rows.items()))

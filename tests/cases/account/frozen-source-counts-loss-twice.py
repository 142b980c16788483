#!/usr/bin/env python3
"""The only source is paused in the break between two matches, and goes on just after the second. The encoder runs for that match alone.
Right outcome: a site is reported to have missed no more frames than the encoder made.
With the argument `control`, the source is stopped and started instead."""
import signal, time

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
nodes["source"].send_signal(signal.SIGTERM if CONTROL else signal.SIGSTOP)
until(begins - 3)
encode([(t - 32, data) for t, data in feed[32 * FPS:51 * FPS]])
until(ends + 3)
start("source") if CONTROL else nodes["source"].send_signal(signal.SIGCONT)
until(ends + 27)
row = report("source", "--from", date(first), "--to", date(ends + 3))["rome"]
verdict(row["frames_missed"] <= 19 * FPS + 30, f"the encoder made {19 * FPS} frames while the source was away; rome is reported to have missed {row['frames_missed']}")

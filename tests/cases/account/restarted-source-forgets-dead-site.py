#!/usr/bin/env python3
"""Hosts are admitted by hand. rome plays, loses its right, and is switched off. The only source is restarted. rome is then granted the feed
again, but is never switched on, and the feed runs for 35 s more.
Right outcome: the report has that time as unrecorded for rome.
With the argument `revoked`, rome keeps its right until after the restart, and is then revoked: from then on it is to be charged nothing.
With the argument `control`, the source is not restarted."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, host, must, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

REVOKED = "revoked" in sys.argv
KEY = "cup.admitting-key"

feed = frames(clip(62))
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
for number, name in enumerate(["oslo", "rome"]):
    host("edge", name, f'join = "127.0.0.1:7001"\noutputs = "udp://127.0.0.1:{6000 + number}"\nstatus.listen = {7082 + number}')
start("source", "relay", "oslo", "rome")
oslo, rome, sent, zero = Sink(6000), Sink(6001), encode(feed, 5000), int(time.time())
playing(oslo, rome)
must("grant", KEY, "source.toml", "cup", "oslo", "rome")
must("withdraw", KEY, "source.toml", "*", "*")
if not REVOKED:
    must("withdraw", KEY, "source.toml", "cup", "rome")
until(zero + 14)
stop("rome")
until(zero + 17)
if not CONTROL:
    stop("source")
    start("source")
until(zero + 22)
if REVOKED:
    must("keys", "revoke", KEY, "rome")
    must("revoke", "source.toml", "rome.revocation")
else:
    must("grant", KEY, "source.toml", "cup", "rome")
until(zero + 62 + 24)
row = report("source", "--from", date(zero + 40), "--to", date(zero + 60))["rome"]
charged = row["unrecorded_seconds"]
verdict(charged < 1 if REVOKED else charged > 19, f"for 20 s in which rome was off and {'revoked' if REVOKED else 'had the right'}, the report "
        f"says played {row['frames_played']}, missed {row['frames_missed']}, unrecorded {charged} s")

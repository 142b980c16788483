#!/usr/bin/env python3
"""Hosts are admitted by hand. rome's first key is revoked, and it plays with its second. It is switched off, and the only source is restarted.
Only then is the revocation of the first key handed in. rome keeps its right and its good key.
Right outcome: the report has rome's time off as unrecorded.
With the argument `withdrawn`, the revocation is handed in at the start, and rome's right is withdrawn after the restart: it is to be charged nothing.
With the argument `control`, the source is not restarted."""
import os, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import date, host, must, report, start, stop, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

WITHDRAWN = "withdrawn" in sys.argv
KEY = "cup.admitting-key"

feed = frames(clip(45))
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("relay", "relay", 'listen = "127.0.0.1:7001"\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
for number, name in enumerate(["oslo", "rome"]):
    host("edge", name, f'join = "127.0.0.1:7001"\noutputs = "udp://127.0.0.1:{6000 + number}"\nstatus.listen = {7082 + number}')
must("keys", "revoke", KEY, "rome")
time.sleep(1.2)
os.remove("rome.key")
must("keys", "admit", KEY, "edge", "rome")
start("source", "relay", "oslo", "rome")
oslo, rome, sent, zero = Sink(6000), Sink(6001), encode(feed, 5000), int(time.time())
playing(oslo, rome)
if WITHDRAWN:
    must("revoke", "source.toml", "rome.revocation")
    must("grant", KEY, "source.toml", "cup", "oslo", "rome")
    must("withdraw", KEY, "source.toml", "*", "*")
until(zero + 10)
stop("rome")
until(zero + 13)
if not CONTROL:
    stop("source")
    start("source")
until(zero + 19)
if WITHDRAWN:
    must("withdraw", KEY, "source.toml", "cup", "rome")
else:
    must("revoke", "source.toml", "rome.revocation")
until(zero + 45 + 21)
charged = report("source", "--from", date(zero + 25), "--to", date(zero + 40))["rome"]["unrecorded_seconds"]
verdict(charged < 1 if WITHDRAWN else charged > 14,
        f"for 15 s in which rome was off and had {'no' if WITHDRAWN else 'a good key and the'} right, the report has {charged} s unrecorded")

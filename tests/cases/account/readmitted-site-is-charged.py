#!/usr/bin/env python3
"""rome is taken out of the plan on air, and its edge runs on, refused by all. 20 s later it is put back, given its new folder, and reloaded.
Right outcome: the report charges rome nothing for the time in which it was out of the plan.
With the argument `control`, the edge is restarted with its new folder, and not reloaded."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30
WITHOUT = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 }
"""
WITH = WITHOUT + 'rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }\n'
HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(48))
write(WITH)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent, zero = Sink(6000), Sink(6001), encode(feed, 5000), time.time()
playing(oslo, rome)
until(zero + 10)
write(WITHOUT)
must("apply", "desk/cup.toml")
until(zero + 30)
write(WITH)
must("plan", "desk/cup.toml")
install("source", "relay", "rome")
must("reload", file("source"))
if CONTROL:
    stop("rome")
    start("rome")
else:
    must("reload", file("rome"))
playing(rome)
until(zero + 48 + 24)
row = report("source")["rome"]
charged = row["frames_missed"] / FPS + row["unrecorded_seconds"]
verdict(charged < 5, f"rome was out of the plan for 20 s, and is charged {charged:.1f} s: missed {row['missed_by_cause']}, unrecorded {row['unrecorded_seconds']} s")

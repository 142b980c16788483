#!/usr/bin/env python3
"""rome has the right to two matches, 30 s apart, and the encoder runs on between them. rome's host is paused from 3 s before the end of the
first until 3 s into the second.
Right outcome: the report charges rome for the time that it was owed, about 12 s with the right's early start, and not for the break.
With the argument `control`, the host is killed and restarted instead."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30
HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(58))
zero = int(time.time())
write(f"""name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
relay = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo = {{ feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 }}
rome = {{ feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }}
[matches]
first = {{ feeds = ["final"], from = {date(zero + 6)}, until = {date(zero + 16)} }}
second = {{ feeds = ["final"], from = {date(zero + 46)}, until = {date(zero + 56)} }}
[[rights]]
matches = ["first", "second"]
to = "*"
""")
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000)
until(zero + 13)
nodes["rome"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
until(zero + 49)
start("rome") if CONTROL else nodes["rome"].send_signal(signal.SIGCONT)
until(zero + 58 + 24)
rows = report("source")
lacked = lacks(sent, rome, zero, zero + 58) - lacks(sent, oslo, zero, zero + 58)
missed = rows["rome"]["frames_missed"]
verdict(missed <= lacked + 2 * FPS, f"rome's decoder got {lacked} frames fewer than oslo's, which has the same rights; the report says that it missed "
        f"{missed}: {rows['rome']['missed_by_cause']}")

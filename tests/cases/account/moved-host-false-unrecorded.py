#!/usr/bin/env python3
"""The edge rome is moved into the site italy with `lockstep apply` and a quick restart. It plays all the time, but for that restart.
Right outcome: the report charges no site with more than a second or two as unrecorded.
With the argument `control`, rome is restarted and stays in its site."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30


PLAN = """name = "cup"
%(top)s
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 %(oslo)s }
rome = { feeds.final.outputs = "udp://127.0.0.1:%(port)s", status.listen = 7083 %(rome)s }
%(tail)s
"""
HOSTS = "source", "relay", "oslo", "rome"


def plan(**parts):
    return PLAN % {"top": "", "oslo": "", "rome": "", "port": 6001, "tail": "", **parts}


feed = frames(clip(50))
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(25)
write(plan(rome="" if CONTROL else ', site = "italy"'))
run("apply", "desk/cup.toml")
stop("rome")
start("rome")
time.sleep(26)
run("off-air", file("source"))
time.sleep(24)
rows = {row["site"]: row["unrecorded_seconds"] for row in json.loads(sh(f"'{BIN}' report {file('source')} --json"))["sites"]}
lost = lacks(sent, sinks[1], sent[0][0] + 10, time.time())
verdict(sum(rows.values()) < lost / FPS + 2, f"rome's decoder lacks {lost} frames; the report's unrecorded seconds are {rows}")

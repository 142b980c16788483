#!/usr/bin/env python3
"""An edge takes two feeds. `final` has a match now; `other` is between its matches, and so off air. The encoder of `final` then fails.
Right outcome: `/health` fails, since the edge's only feed on air is dark.
With the argument `control`, the edge has no right to `other`."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = "control" in sys.argv[1:], 30


PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
"""
feed = frames(clip(12))
now = int(time.time())
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000", feeds.other.outputs = "udp://127.0.0.1:6001" }\n'
      '[feeds.other]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(now)}\nuntil = {date(now + 600)}\n'
      f'[matches.late]\nfeeds = ["other"]\nfrom = {date(now + 7200)}\nuntil = {date(now + 9000)}\n'
      f'[[rights]]\nto = ["oslo"]\nfeeds = {json.dumps(["final"] if CONTROL else ["final", "other"])}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink = Sink(6000)
play(feed, udp())
time.sleep(5)
try:
    answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7082/health")
except urllib.error.HTTPError as error:
    answer = error
verdict(len(sink.data) > 0 and answer.status == 503, f"4 s after the edge went dark, /health is {answer.status} {answer.read().decode().strip()}")

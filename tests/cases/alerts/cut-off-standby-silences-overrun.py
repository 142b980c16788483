#!/usr/bin/env python3
"""One of two sources is cut off from the set, keeps its input, and is still scraped. The match overruns, and the operator runs on-air, as
docs/status.md says. Then rome's host dies.
Right outcome: LockstepNodeSilent fires for rome.
With the argument `control`, no source is cut off. With `early`, none is, and on-air is run 4 s before the planned end. It needs Debian's prometheus."""
import os
os.environ["ALERTS"] = os.path.abspath(os.environ.get("ALERTS", "packaging/alerts.yml"))
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = "control" in sys.argv[1:]
EARLY = "early" in sys.argv[1:]
PLAN = """name = "cup"
[feeds.final]
sources = ["venue", "source"]
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
venue = { address = "127.0.0.1:7003", status.listen = 7084, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
open("prometheus.yml", "w").write(json.dumps({
    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [os.environ["ALERTS"]],
    "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": ["127.0.0.1:7080", "127.0.0.1:7084"]}]}]}))
feed, sinks = frames(clip(55)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(PLAN + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(zero)}\nuntil = {date(zero + 20)}\n')
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
spawn(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"])
encode(feed, 5000, 5001)
until(zero + 12)
if not CONTROL and not EARLY:
    firewall("udp dport 7003 drop", "udp sport 7003 drop")
until(zero + (16 if EARLY else 21))
must("on-air", file("source"))
until(zero + 28)
nodes["rome"].kill()
until(zero + 50)
playing(sinks[0])
alerts = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted((one["labels"]["alertname"], one["labels"].get("site", "")) for one in alerts if one["state"] == "firing")
verdict(("LockstepNodeSilent", "rome") in firing, f"on air, with rome dead for 22 s, these alerts fire: {firing}")

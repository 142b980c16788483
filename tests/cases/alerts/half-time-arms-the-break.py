#!/usr/bin/env python3
"""At half time the operator runs off-air, and then on-air. The match ends as planned, the encoder sends a slate, and rome is shut down.
Right outcome: no alert between matches. With the argument `control`, neither command is run. It needs Debian's prometheus."""
import os
os.environ["ALERTS"] = os.path.abspath(os.environ.get("ALERTS", "packaging/alerts.yml"))
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = "control" in sys.argv[1:]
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
feed, sinks = frames(clip(50)), (Sink(6000), Sink(6001))
zero = int(time.time()) + 2
write(PLAN + "".join(f'[matches.{name}]\nfeeds = ["final"]\nfrom = {date(zero + begins)}\nuntil = {date(zero + ends)}\n'
                     for name, begins, ends in (("first", 0, 20), ("second", 9000, 9900))))
must("plan", "desk/cup.toml")
install("source", "venue", "relay", "oslo", "rome")
start("source", "venue", "relay", "oslo", "rome")
spawn(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"])
encode(feed, 5000, 5001)
for at, command in () if CONTROL else ((6, "off-air"), (8, "on-air")):
    until(zero + at)
    must(command, file("source"))
until(zero + 25)
nodes["rome"].kill()
until(zero + 45)
alerts = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted((one["labels"]["alertname"], one["labels"].get("site", one["labels"].get("node"))) for one in alerts if one["state"] == "firing")
verdict(not firing, f"25 s after the match, these alerts fire: {firing}")

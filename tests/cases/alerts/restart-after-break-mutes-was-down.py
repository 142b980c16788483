#!/usr/bin/env python3
"""rome's edge is down for 14 s of a first match. Early in the second the source is restarted, and later rome's edge is stopped for 5 s.
Right outcome: LockstepSiteWasDown fires for that. With the argument `control`, rome is not down in the first match. It needs Debian's prometheus."""
import os
os.environ["ALERTS"] = os.path.abspath(os.environ.get("ALERTS", "packaging/alerts.yml"))
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL = sys.argv[1:2] == ["control"]
HOSTS = "source", "relay", "rome"

open("prometheus.yml", "w").write(json.dumps({
    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [os.environ["ALERTS"]],
    "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": ["127.0.0.1:7080"]}]}]}))
feed = frames(clip(90))
zero = int(time.time()) + 2
write("""name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }
""" + "".join(f'[matches.{name}]\nfeeds = ["final"]\nfrom = {date(zero + begins)}\nuntil = {date(zero + ends)}\n'
              for name, begins, ends in (("first", 0, 30), ("second", 38, 300))))
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
spawn(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"])
rome = Sink(6001)
encode(feed, 5000)
until(zero + 12)
if not CONTROL:
    stop("rome")
    until(zero + 26)
    start("rome")
until(zero + 42)
stop("source")
start("source")
until(zero + 56)
stop("rome")
time.sleep(5)
start("rome")
until(zero + 85)
ask = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
alerts = json.load(ask("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted(one["labels"]["alertname"] for one in alerts if one["state"] == "firing")
dark = sum(b - a for a, b in zip(rome.times, rome.times[1:]) if b - a > 0.5 and b > zero + 56)
verdict("LockstepSiteWasDown" in firing, f"rome was down for {dark:.1f} s of the second match; 24 s later these alerts fire: {firing}")

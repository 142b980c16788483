#!/usr/bin/env python3
"""In a set that was admitted by hand, a latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. That source is revoked
at a desk whose date is two minutes fast. Its successor and a new relay, which are given the revocation too, reach the old relay only 15 s later. Nothing is lost after that.
Right outcome: what was undone stays undone, so the site plays at 1.2 s. With the argument `control`, the desk's date is right. It needs faketime."""
import sys
sys.dont_write_bytecode = True
from desk import *
KEY = "cup.admitting-key"
for name in "venue", "studio":
    host("source", name, 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\njoin = ["127.0.0.1:7001", "127.0.0.1:7002"]\nstatus.listen = 7080')
for name, port, other in ("relay", 7001, 7002), ("spare", 7002, 7001):
    host("relay", name, f'listen = "127.0.0.1:{port}"\njoin = ["127.0.0.1:7000", "127.0.0.1:{other}"]\nstatus.listen = {port + 80}')
host("edge", "oslo", 'listen = "127.0.0.1:7003"\njoin = ["127.0.0.1:7001"]\noutputs = ["udp://127.0.0.1:6000"]\nstatus.listen = 7083')
feed, sink = frames(clip(8)), Sink(6000)
start("venue", "relay", "oslo")
time.sleep(4)
must("latency", file("relay"), "3s", "--all-feeds", KEY)
must("off-air", file("relay"), "--all-feeds", KEY)
must("latency", file("venue"), "default")
must("on-air", file("venue"))
stop("venue")
run("keys", "revoke", KEY, "venue", date=None if "control" in sys.argv else "+120s")
run("revoke", file("relay"), "venue.revocation")
firewall("udp sport { 7000, 7002 } udp dport { 7001, 7003 } drop", "udp sport { 7001, 7003 } udp dport { 7000, 7002 } drop")
start("spare", "studio")
time.sleep(3)
run("revoke", file("spare"), "venue.revocation")
time.sleep(15)
firewall()
time.sleep(8)
sent = play(feed, udp())
time.sleep(4)
delays = Result(sent, sink).delays.values()
controls = [line for line in run("controls", file("studio"))[1].splitlines() if re.search("latency|off air", line) and "but cup" not in line]
verdict(len(delays) > 150 and max(delays) < 1400 and not controls,
        f"oslo played {len(delays)} frames, up to {max(delays, default=0):.0f} ms after capture; in force: {controls}")

#!/usr/bin/env python3
"""A latency of 3 s and off-air are given for all feeds, and both are undone beside the only source, each with Done. The plan then replaces that source by a new host,
from a desk whose date is a minute slow. Right outcome: what was undone stays undone, so the site plays at 1.2 s. With the argument `control`, the desk's date is right. It needs faketime."""
import sys
sys.dont_write_bytecode = True
from desk import *
PLAN = """name = "cup"
[feeds.final]
sources = ["venue"]
input = "udp://127.0.0.1:5000"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
"""
feed, sink = frames(clip(10)), Sink(6000)
write(PLAN)
must("plan", "desk/cup.toml")
install("venue", "relay", "oslo")
start("venue", "relay", "oslo")
time.sleep(4)
must("latency", file("relay"), "3s", "--all-feeds", "desk/cup.admitting-key")
must("off-air", file("relay"), "--all-feeds", "desk/cup.admitting-key")
must("latency", file("venue"), "default")
must("on-air", file("venue"))
stop("venue")
write(PLAN.replace("venue", "studio"))
run("apply", "desk/cup.toml", date=None if "control" in sys.argv else "-60s")
install("studio")
start("studio")
time.sleep(6)
sent = play(feed, udp())
time.sleep(4)
delays = Result(sent, sink).delays.values()
controls = [line for line in run("controls", file("studio"))[1].splitlines() if re.search("latency|off air", line)]
verdict(len(delays) > 200 and max(delays) < 1400 and not controls,
        f"oslo played {len(delays)} frames, up to {max(delays, default=0):.0f} ms after capture; in force: {controls}")

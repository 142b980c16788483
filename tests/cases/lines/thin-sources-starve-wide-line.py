#!/usr/bin/python3 -B
"""Four stadiums each send one feed from a source of their own, whose uplink carries twice that feed. One relay takes all four, and
the edge rome takes them from it. The relay's and the edge's lines have no limit. No rate is stated, and there is no loss and no fault.
Right outcome: rome plays every feed whole. With the argument `control`, the sources' uplinks have no limit either."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import install, log, must, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

FEEDS, LINE = "abcd", "4400kbit"
PLAN = 'name = "cup"\n[relays]\nrelay = { address = "127.0.0.1:7010", status.listen = 7090 }\n[edges]\nrome = { status.listen = 7091 }\n'
for n, name in enumerate(FEEDS):
    PLAN += (f'[feeds.{name}]\nsources = ["source-{name}"]\ninput = "udp://127.0.0.1:{5000 + n}"\noutputs = "udp://127.0.0.1:{6000 + n}"\n'
             f'[sources.source-{name}]\naddress = "127.0.0.1:{7000 + n}"\nstatus.listen = {7080 + n}\n')

sh("tc qdisc add dev lo clsact")
for n in () if CONTROL else range(len(FEEDS)):
    sh(f"ip link add up{n} up type ifb && tc qdisc add dev up{n} root tbf rate {LINE} burst 1400 latency 50ms")
    sh(f"tc filter add dev lo egress protocol ip u32 match ip protocol 17 0xff match ip sport {7000 + n} 0xffff "
       f"action mirred egress redirect dev up{n}")
feed = frames(clip(24, video="-vf noise=alls=30:allf=t -c:v libx264 -preset ultrafast -g 30 -b:v 2000k -maxrate 2000k -bufsize 500k"))
write(PLAN)
must("plan", "desk/cup.toml")
hosts = [f"source-{name}" for name in FEEDS] + ["relay", "rome"]
install(*hosts)
start(*hosts)
sinks = [Sink(6000 + n) for n in range(len(FEEDS))]
time.sleep(2)
began = time.time()
sent = encode(feed, *range(5000, 5000 + len(FEEDS)))
until(began + 24)
missed = {name: lacks(sent, sink, began + 8, began + 22) for name, sink in zip(FEEDS, sinks)}
said = [event["message"] for event in log("relay") if event["level"] != "info"]
verdict(max(missed.values()) <= 8, f"of 420 frames of each feed of {sum(len(data) for _, data in feed) / 3e6:.1f} Mbps, rome missed {missed}; "
                                   f"the relay logged {said[-1:]}")

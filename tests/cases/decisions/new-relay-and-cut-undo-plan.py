#!/usr/bin/env python3
"""One `lockstep apply` adds a relay and gives rome another decoder, and says that it is in force there. A second later rome's line fails for
12 s, which has nothing to do with the plan: every server that rome knew is still where it was.
Right outcome: once the line is back, rome feeds the new decoder and not the old one.
With the argument `control`, the same apply adds no relay."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import install, log, must, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.ts import frames

PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
%s
[edges]
rome = { listen = "127.0.0.1:7003", feeds.final.outputs = "udp://127.0.0.1:%s", status.listen = 7083 }
"""
SPARE = "" if CONTROL else 'spare = { address = "127.0.0.1:7002", status.listen = 7082 }'

feed = frames(clip(60))
write(PLAN % ("", 6000))
must("plan", "desk/cup.toml")
install("source", "relay", "rome")
start("source", "relay", "rome")
old, new, sent = Sink(6000), Sink(6001), encode(feed, 5000)
playing(old)
write(PLAN % (SPARE, 6001))
must("plan", "desk/cup.toml")
if SPARE:
    install("spare")
    start("spare")
time.sleep(2)
must("apply", "desk/cup.toml")
playing(new)
time.sleep(1)
firewall("udp dport 7003 drop", "udp sport 7003 drop")
time.sleep(12)
firewall()
time.sleep(20)
to_old, to_new = gets(3, old, new)
refusals = [event["message"] for event in log("rome") if event["event"] == "plan_refused"]
verdict(to_new > 0 and to_old == 0, f"20 s after the line came back, the old decoder got {to_old} bytes in 3 s and the new one {to_new}; rome logged {refusals}")

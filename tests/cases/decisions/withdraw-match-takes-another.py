#!/usr/bin/env python3
"""Two matches are played at the same time, and both include the feed `final` (as a shared studio feed would be). oslo has the right to both.
The operator withdraws one of them from oslo. Right outcome: oslo keeps the other match whole, or the command says that it would not and stops.
With the argument `control`, the other match ends a minute later."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import date, file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed, now = frames(clip(25)), int(time.time())
write(plan(tail=f"""[feeds.pitch]
sources = ["source"]
input = "udp://127.0.0.1:5010"
[matches.a]
feeds = ["pitch", "final"]
from = {date(now)}
until = {date(now + 600)}
[matches.b]
feeds = ["final"]
from = {date(now)}
until = {date(now + (660 if CONTROL else 600))}
[[rights]]
matches = ["a", "b"]
to = ["oslo", "rome"]"""))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(9)
if not all(gets(1, *sinks)):
    verdict(False, "could not judge: the sites did not play")
code, said = run("withdraw", "desk/cup.admitting-key", file("source"), "a", "oslo")
time.sleep(4)
oslo = gets(2, *sinks)[0]
verdict(oslo > 0, f"withdrawing the match a ended with {code} and said {said[:45]!r}; 4 s later oslo got {oslo} bytes of the match b in 2 s")

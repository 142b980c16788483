#!/usr/bin/env python3
"""Two matches are played at the same time, and both include the feed `final` (as a shared studio feed would be). oslo has the right to both.
The operator withdraws one of them from oslo. Right outcome: oslo keeps the other match whole, or the command says that it would not and stops.
With the argument `control`, the other match ends a minute later."""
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

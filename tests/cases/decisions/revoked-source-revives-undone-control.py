#!/usr/bin/env python3
"""A latency of 3 s and off-air are given for all feeds, and both are undone beside the first source, each with Done.
Later, on air, an applied plan drops that source.
Right outcome: what was undone stays undone, so the sites play on at 1.2 s with the alarms armed.
With the argument `control`, they are undone beside the source that stays."""
import os, re, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import install, must, start, write
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames


def apply(text):
    write(text)
    must("apply", "desk/cup.toml")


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
"""
feed, sink, sends = frames(clip(36)), Sink(6000), [udp(5000), udp(5001)]
write(PLAN)
must("plan", "desk/cup.toml")
hosts = os.listdir("desk/hosts")
install(*hosts)
start(*hosts)
time.sleep(4)
beside = "hosts/source/node.toml" if CONTROL else "hosts/venue/node.toml"
must("latency", "hosts/relay/node.toml", "3s", "--all-feeds", "desk/cup.admitting-key")
must("off-air", "hosts/relay/node.toml", "--all-feeds", "desk/cup.admitting-key")
must("latency", beside, "default")
must("on-air", beside)
later(12, lambda: apply(re.sub(r'venue = .*|"venue", ', "", PLAN)))
sent = play(feed[:780], lambda part: [send(part) for send in sends])
time.sleep(4)
delays = Result(sent, sink).delays
before, after = (sorted(ms for index, ms in delays.items() if first <= index < first + 90)[45] for first in (180, 660))
controls = [line for line in sh(f"'{BIN}' controls hosts/source/node.toml").decode().splitlines() if re.search("latency|off air", line)]
verdict(abs(after - before) < 100 and not controls,
        f"oslo played {before:.0f} ms after capture before the apply, and {after:.0f} ms after it; in force: {controls}")

#!/usr/bin/env python3
"""Oslo's channel carries a match, and the next on that feed is in three hours. Both sources start three hours ahead, as with a hardware clock in local time, and are then put right.
Right outcome: once the dates are right, the channel plays the match that is on. With the argument `control`, the dates are right from the start."""
import time
from pathlib import Path

from tests.rig import native
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import await_start, date, deploy, file, nodes, report, run_in_one_line, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

HOUR = 3600
AHEAD = 0 if CONTROL else 3 * HOUR
now = time.time()
deploy(TWO_SOURCES.replace('feeds.final.outputs = "udp://127.0.0.1:6000"', 'channel.outputs = "udp://127.0.0.1:6000"') + f"""[matches]
early = {{ feeds = ["final"], from = {date(now - 60)}, until = {date(now + HOUR)} }}
late = {{ feeds = ["final"], from = {date(now + 3 * HOUR)}, until = {date(now + 5 * HOUR)} }}
""")
clock = WrongClock(Path("clock").absolute(), native.build("clock"))
clock.boot(true_oscillator_ns(), 0, AHEAD * 10**9)
for name in "venue", "source":
    nodes[name] = spawn_node(name, file(name), ["env", *(f"{key}={value}" for key, value in clock.environment.items())])
start("relay", "oslo", "rome")
await_start()
channel, plain = Sink(6000), Sink(6001)
encode_clip(70, 5000, 5001)
playing(channel, plain)
time.sleep(3)
clock.change(step_ms=-AHEAD * 1000)
time.sleep(35)
at_channel, at_plain = gets(3, channel, plain)
row = report("venue")["oslo"]
verdict(at_channel, f"35 s after the dates were right again, in 3 s, oslo's channel got {at_channel} bytes and rome's plain output {at_plain}; "
        f"oslo's report has {row['frames_missed']} frames missed and {row['standby_seconds']} s of standby; status says {run_in_one_line('status', file('venue'))[1][:120]!r}")

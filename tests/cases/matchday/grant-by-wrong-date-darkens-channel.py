#!/usr/bin/env python3
"""Both sources start an hour ahead, as with a hardware clock in local time. The operator grants Oslo a match that is on by either date, and its channel plays.
The dates are then put right. The grant has stored Oslo's past up to the wrong date, so the match is offered only from then on.
Right outcome: the channel goes on with the match. With the argument `control`, the plan grants the match from the start."""
import time
from pathlib import Path

from tests.rig import native
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import KEY, await_start, deploy, done, file, nodes, report, run_in_one_line, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import TWO_SOURCES
from tests.rig.loopback.sandbox import spawn_node
from tests.rig.loopback.situations.channels import match
from tests.rig.wrong_clock import WrongClock, true_oscillator_ns

HOUR = 3600
now = time.time()
plan = TWO_SOURCES.replace('feeds.final.outputs = "udp://127.0.0.1:6000"', 'channel.outputs = "udp://127.0.0.1:6000"')
deploy(plan + match("semi", "final", now - 60, now + 2 * HOUR) + f'[[rights]]\nmatches = ["semi"]\nto = {["rome", "oslo"] if CONTROL else ["rome"]}\n')
clock = WrongClock(Path("clock").absolute(), native.build("clock"))
clock.boot(true_oscillator_ns(), 0, HOUR * 10**9)
for name in "venue", "source":
    nodes[name] = spawn_node(name, file(name), ["env", *(f"{key}={value}" for key, value in clock.environment.items())])
start("relay", "oslo", "rome")
await_start()
channel, plain = Sink(6000), Sink(6001)
encode_clip(80, 5000, 5001)
playing(plain)
done("grant", KEY, file("source"), "semi", "oslo")
playing(channel)
time.sleep(2)
clock.change(step_ms=-HOUR * 1000)
time.sleep(30)
at_channel, at_plain = gets(3, channel, plain)
given(at_plain, "rome stopped playing")
missed, status = report("venue")["oslo"]["frames_missed"], run_in_one_line("status", file("venue"))[1][:70]
stop("oslo")
start("oslo")
time.sleep(6)
[restarted] = gets(2, channel)
verdict(at_channel, f"30 s after the dates were right, in 3 s, oslo's channel got {at_channel} bytes and rome {at_plain}; the report has {missed} frames missed; "
        f"status says {status!r}; after a restart of oslo it got {restarted} in 2 s")

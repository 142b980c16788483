#!/usr/bin/env python3
"""A plan gives the feed an `encoder_delay` of 300 ms, so the source is listed as `Restart`. The source is upgraded on air, and is then listed as `In force`.
Right outcome: either it still waits for its restart, or frames leave 900 ms after they came, since the delay comes out of the latency.
With the argument `control`, the source is restarted instead."""
import statistics
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Result, Sink, playing
from tests.rig.loopback.desk import await_start, deploy, file, run_in_one_line, start, stop, write
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.loopback.situations.channels import Feeds
from tests.rig.loopback.successors import upgrade

feeds, decoder = Feeds(60, "a", kbps=100), Sink(6000)
start(*deploy(ONE_SITE))
await_start()
feeds.play()
playing(decoder)
write(ONE_SITE.replace("[sources]", 'encoder_delay = "300 ms"\n[sources]'))
said = run_in_one_line("apply", "desk/cup.toml")[1]
given("Restart (feeds.final.encoder_delay)" in said, said)
time.sleep(3)
if CONTROL:
    stop("source")
    start("source")
else:
    code, said = upgrade(file("source"))
    given(code == 0 or "encoder_delay waits for a restart" in said, said)
time.sleep(40)
now = time.time()
delays = Result([frame for frame in feeds.sent["a"] if now - 6 < frame[0] < now - 2], decoder).delays
given(delays, "the decoder got nothing")
delay = statistics.median(delays.values())
said = run_in_one_line("apply", "desk/cup.toml", "--check")[1]
verdict(abs(delay - 900) < 30 or "Restart" in said, f"35 s later, frames leave {delay:.0f} ms after they came; `apply --check` says {said!r}")

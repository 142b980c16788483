#!/usr/bin/env python3
"""An operator orders latencies at a relay's address: one that the feed's `encoder_delay` leaves room for, and one that it does not. She does so before and while a site plays.
Right outcome: the first is done each time, and the second never."""
import time

from tests.rig.case import verdict
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import await_start, deploy, run_in_one_line, start
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.bookings import TWO_FEEDS, two_clips


def order(latency):
    began = time.time()
    said = run_in_one_line("latency", "127.0.0.1:7001", latency, "--key", "desk/cup.admitting-key")[1]
    return "done" if said.startswith("Done") else "not done" if "not done" in said else said, round(time.time() - began, 1)


north, _ = two_clips(90)
deploy(TWO_FEEDS.replace('5000" }', '5000", encoder_delay = "700ms" }') + '[edges]\noslo = { feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }\n')
start("source", "east", "west")
await_start()
encode(north, 5000)
time.sleep(5)
answers = [order("1500ms"), order("600ms")]
start("oslo")
playing(Sink(6000))
answers += [order("1700ms"), order("600ms")]
verdict([word for word, _ in answers] == ["done", "not done"] * 2, f"the answers, with their seconds, were {answers}")

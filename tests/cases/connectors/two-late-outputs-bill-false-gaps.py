#!/usr/bin/env python3
"""A site has two decoders, the first with `late=100ms` and the second with `late=1s`. Its host stalls six times for 0.6 s. The second decoder gets every frame,
some of them late. The site's row has many of those as missed, since the first output's few late frames can be noted first, and earlier ones are then passed over.
Right outcome: frames that left through an output with `late` are in `frames_late`, and are not missed.
With the argument `control`, the first output has no `late`."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import await_start, deploy, nodes, report, start
from tests.rig.loopback.encoders import play_evenly, udp
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import stall



def check(control):
    feed, _, patient = constant_rate(15), Sink(6000), Sink(6010)
    outputs = ["udp://127.0.0.1:6000" + ("" if control else "?late=100ms"), "udp://127.0.0.1:6010?late=1s"]
    start(*deploy(ONE_RELAY + f"oslo = {{ status.listen = 7082, feeds.final.outputs = {outputs} }}\n"))
    await_start()
    time.sleep(3)
    sent, encoder = play_evenly(feed, udp())
    time.sleep(2.5)
    for _ in range(6):
        time.sleep(1.2)
        stall(nodes["oslo"], 0.6)
    encoder.join()
    time.sleep(22)
    result = Result(sent, patient)
    late = sum(delay > 1215 for delay in result.delays.values())
    if late < 100:
        raise CannotJudge(f"only {late} frames left late")
    site = report("source")["oslo"]
    return site["frames_late"] >= late - 10, (
        f"the patient decoder got {late} frames late and lacks {len(result.missing)}; the site's row has {site['frames_late']} late and {site['frames_missed']} missed")


main(check)

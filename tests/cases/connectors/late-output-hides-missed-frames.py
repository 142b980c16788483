#!/usr/bin/env python3
"""A site has two decoders, and gives `late=1s` to one of them. Its host stalls six times for 0.3 s, so the other decoder loses about 90 frames.
The report says that this decoder missed none.
Right outcome: the report counts what each decoder got, and that output's row has the frames that it lacks as missed.
With the argument `control`, neither output has `late`."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.desk import await_start, deploy, nodes, report, start
from tests.rig.loopback.encoders import play_evenly, udp
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import stall



def check(control):
    feed, strict, _ = constant_rate(14), Sink(6000), Sink(6010)
    other = "udp://127.0.0.1:6010" + ("" if control else "?late=1s")
    start(*deploy(ONE_RELAY + f'oslo = {{ status.listen = 7082, feeds.final.outputs = ["udp://127.0.0.1:6000", "{other}"] }}\n'))
    await_start()
    time.sleep(3)
    sent, encoder = play_evenly(feed, udp())
    time.sleep(3)
    for _ in range(6):
        time.sleep(1.2)
        stall(nodes["oslo"], 0.3)
    encoder.join()
    time.sleep(22)
    lacks = len(Result(sent, strict).missing)
    if lacks < 60:
        raise CannotJudge(f"the decoder lacks only {lacks} frames")
    site = report("source")["oslo"]
    (row,) = (output for output in site["hosts"][0]["outputs"] if ":6000" in output["output"])
    return abs(row["frames_missed"] - lacks) <= 8, (
        f"the decoder without `late` lacks {lacks} of {len(sent)} frames; its row has {row['frames_played']} played, {row['frames_late']} late and "
        f"{row['frames_missed']} missed; the site's row has {site['frames_missed']} missed")


main(check)

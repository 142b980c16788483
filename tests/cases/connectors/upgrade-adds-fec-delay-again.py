#!/usr/bin/env python3
"""A 3 Mbps feed comes with 10x10 FEC, so the input learns a delay of about half a second. Nothing is lost. The source is upgraded on air twice.
Each new process keeps the frames' times, with that delay in them, and then learns the delay afresh and adds it again.
Right outcome: FEC delays the feed by 1 s at most, and by what the log says; an upgrade leaves the delay as it was.
With the argument `control`, the source is not upgraded."""
import re, statistics, time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import play_evenly
from tests.rig.loopback.fec_encoder import FecEncoder
from tests.rig.loopback.successors import upgrade



def check(control):
    feed = looped(36, 50, 3000)
    chain = Chain("rtp://127.0.0.1:5000?fec=1")
    sent, encoder = play_evenly(feed, FecEncoder(columns=10, rows=10))
    time.sleep(10)
    marks = [len(sent)]
    for _ in range(2):
        began = time.time()
        if not control and (answer := upgrade("source.toml"))[0]:
            raise CannotJudge(f"the upgrade said {answer}")
        time.sleep(max(3, began + 11 - time.time()))
        marks.append(len(sent))
    encoder.join()
    result = chain.finish(sent, 4)
    if len(result.missing) > 100:
        raise CannotJudge(result)
    added = [round(statistics.median(result.delays[n] for n in range(mark - 100, mark) if n in result.delays)) - 1200 for mark in marks]
    if not 200 < added[0] < 800:
        raise CannotJudge(f"the input learned a delay of {added[0]} ms")
    logged = re.findall(r"delay of (\d+) ms", open("source.log").read())
    return added[-1] < min(1010, added[0] + 200), (
        f"beyond the latency, frames leave {added[0]} ms late at first, {added[1]} ms after one upgrade and {added[2]} ms after two; "
        f"the delays that the log names are {logged}")


main(check)

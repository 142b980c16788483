#!/usr/bin/env python3
"""A 3 Mbps feed comes with 10x10 FEC, and nothing is lost. After 7 s the sender counts afresh, from below its first number, with no pause.
The input takes the new datagrams for stragglers of the old count, and lets them overtake the half second that it holds for its FEC. Those frames are lost.
Right outcome: every frame plays, as it does without FEC. With the argument `control`, the input's URL does not ask for FEC."""
import time

from tests.rig.case import main, ranges
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import play_evenly
from tests.rig.loopback.fec_encoder import FecEncoder



def check(control):
    feed, sender = looped(14, 50, 3000), FecEncoder(columns=10, rows=10, first=800)
    chain = Chain("rtp://127.0.0.1:5000" + ("" if control else "?fec=1"), outputs=["match.ts"])

    def send(payload):
        if sender.count == 2000:
            sender.first, sender.waiting = -2000, []
        sender(payload)

    sent, encoder = play_evenly(feed, send)
    encoder.join()
    time.sleep(3)
    # The recording takes late frames too, so a busy host costs it none.
    chain.sink.data = bytearray(open("match.ts", "rb").read())
    result = chain.finish(sent, 0)
    return len(result.missing) <= 1 and not result.foreign, (
        f"the recording lacks {len(result.missing)} of {result.sent} frames ({ranges(result.missing)}), and the edge logs {chain.gaps('damaged')} as damaged before the source")


main(check)

#!/usr/bin/env python3
"""An 8 Mbps feed comes with 10x10 FEC over a path that loses one datagram in 23, all of which the FEC repairs. The source is upgraded on air twice.
The new process is given the last media datagrams, but not their FEC, so it takes frames for damaged that the old one had repaired.
Right outcome: an RTP input loses nothing in an upgrade. With the argument `control`, the source is not upgraded."""
import time

from tests.rig.case import CannotJudge, main, ranges
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.encoders import play_evenly
from tests.rig.loopback.fec_encoder import FecEncoder
from tests.rig.loopback.successors import upgrade



def check(control):
    feed = looped(28, 50, 8000)
    chain = Chain("rtp://127.0.0.1:5000?fec=1&latency=400", outputs=["match.ts"])
    zero = time.time()
    path = FecEncoder(columns=10, rows=10, loses=lambda n: n % 23 == 0 and 2 < time.time() - zero < 26)
    sent, encoder = play_evenly(feed, path)
    marks = []
    for moment in 7, 16:
        time.sleep(max(0, zero + moment - time.time()))
        marks.append(len(sent))
        if not control and (answer := upgrade("source.toml"))[0]:
            raise CannotJudge(f"the upgrade said {answer}")
    encoder.join()
    time.sleep(3)
    # The recording takes late frames too, so a busy host costs it none.
    chain.sink.data = bytearray(open("match.ts", "rb").read())
    result = chain.finish(sent, 0)
    if path.lost < 300:
        raise CannotJudge(f"only {path.lost} datagrams were lost")
    return not result.missing and not result.foreign, (
        f"{path.lost} datagrams were lost on the way; the upgrades were due at frames {marks}; the recording lacks {len(result.missing)} of {result.sent} "
        f"frames ({ranges(result.missing)}), and the edge logs {chain.gaps('damaged')} as damaged before the source")


main(check)

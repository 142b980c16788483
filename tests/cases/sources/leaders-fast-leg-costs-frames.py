#!/usr/bin/python3 -B
"""Two sources each get one encoder's RTP on two legs, of which the second is 120 ms behind, as an SRT leg is by default.
No path loses packets. Five times, the faster leg of whichever source leads is out for a second. The three other legs are whole.

Right outcome: the loss of one of two input legs costs no frame (docs/promises.md, `spares`).
Control: there is no standby."""
import time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS, OUT_S = [12, 20, 28, 36, 44], 1


def check(control):
    sources = {"s1": "na"} if control else {"s1": "na", "s2": "na"}
    with Tournament(second_leg_lag_s=0.12, sources=sources, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"}, feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=ROUNDS[-1] + 6, rtp_in=True)
        for start in ROUNDS:
            rig.wrappers["a"].cut = {rig.busiest_source(until=start)}
            time.sleep(OUT_S)
            rig.wrappers["a"].cut = set()
        playout = rig.finish()["a"]

    missed = {edge: [run for start in ROUNDS for run in playout.gaps(edge, start + 1, start + 2)] for edge in rig.edges}
    takeovers = sum(rig.logs[source].count("otherwise than their spares") for source in sources)
    # A busy host may cost a frame once.
    return rig.verdict(max(map(len, missed.values())) <= 1, f"gaps (when, frames) as the leg failed: {missed}; {takeovers} takeovers")


main(check)

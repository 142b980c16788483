#!/usr/bin/python3 -B
"""One source gets an encoder's RTP on two legs, of which the second is 120 ms behind, as SRT is.
No path loses packets. Three times, the faster leg is out for 3 s. The slower one is whole throughout.

Right outcome: the loss of one of two legs costs no frame.
Control: the second leg is 10 ms behind."""
import time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS, OUT_S, MOST = [10, 18, 26], 3, 2


def check(control):
    with Tournament(second_leg_lag_s=0.01 if control else 0.12, sources={"s1": "na"}, relays={"r1": "na"}, edges={"ny": "na"}, feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=ROUNDS[-1] + 8, rtp_in=True)
        for start in ROUNDS:
            rig.wait_until(start)
            rig.wrappers["a"].cut = {"s1"}
            time.sleep(OUT_S)
            rig.wrappers["a"].cut = set()
        playout = rig.finish()["a"]

    runs = [run for run in playout.gaps("ny", ROUNDS[0], ROUNDS[-1] + 7) if run[1] > MOST]
    return rig.verdict(not runs, f"the leg was back at {[start + OUT_S for start in ROUNDS]} s; gaps (when, frames): {runs}")


main(check)

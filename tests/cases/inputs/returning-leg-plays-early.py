#!/usr/bin/python3 -B
"""Two sources each get one encoder's RTP on two legs, of which the second is 120 ms behind, as an SRT leg is by default.
No path loses packets. The standby's faster leg is out from 10 s to 20 s, and at 15 s the leader is killed and started again.

Right outcome: once all is whole again, frames leave at capture + the latency. Control: the leg is back before the leader dies."""
from tests.rig.case import main
from tests.rig.internet.tournament import LATENCY_S, Tournament

SPANS, MOST_MS = [(25, 30), (35, 40), (45, 50)], 15


def check(control):
    with Tournament(second_leg_lag_s=0.12, sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=SPANS[-1][1] + 1, rtp_in=True)
        leader = rig.busiest_source(until=10)
        rig.wrappers["a"].cut = set(rig.sources) - {leader}
        rig.wait_until(11)
        if control:
            rig.wrappers["a"].cut = set()
        rig.wait_until(15)
        rig.reboot([leader], 1)
        rig.wait_until(20)
        rig.wrappers["a"].cut = set()
        playout = rig.finish()["a"]

    early = {span: round(LATENCY_S * 1e3 - playout.timing(*span)[0]) for span in SPANS}
    return rig.verdict(max(early.values()) <= MOST_MS, f"ms by which frames were early, at most, in these seconds: {early}")


main(check)

#!/usr/bin/python3 -B
"""Two sources have the same encoder, and no path loses packets. Three times, the leader's machine is paused for 3 s as
a virtual machine is: its oscillator and its date stand still, and what was sent to it meanwhile is there when it goes
on. The standby takes over with no frame lost.

Right outcome: frames are off for at most 0.4 s (docs/limits.md), so in each round at most 24 are over 12 ms off.
Control: the machine's clocks run on during the pause."""
from tests.rig.case import main
from tests.rig.internet.disturbances import pause
from tests.rig.internet.tournament import LATENCY_S, Tournament

ROUNDS, ROUND_S, PAUSE_S, MOST = [10, 25, 40], 15, 3, 24


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 2}, lossy=False) as rig:
        rig.start(seconds=ROUNDS[-1] + ROUND_S, rtp_in=True)
        for start in ROUNDS:
            leader = rig.busiest_source(until=start)
            pause(rig, leader, PAUSE_S, with_its_clocks=not control)
        playout = rig.finish()["a"]

    worst, figures = 0, []
    for start in ROUNDS:
        played = playout.played["ena"]
        errors = [played[n] - playout.captured[n] - LATENCY_S for n in playout.due(start, start + ROUND_S) if n in played]
        off = sum(abs(error) > 0.012 for error in errors)
        worst = max(worst, off)
        figures.append(f"at {start} s: {off} frames off, by up to {max(errors, key=abs, default=0) * 1e3:.0f} ms")
    return rig.verdict(worst <= MOST, "; ".join(figures))


main(check)

#!/usr/bin/python3 -B
"""One source, whose only relay is on another continent, and no path loses packets. Three times, the source's machine is paused
for 80 ms, as in a live migration: its oscillator and its date stand still.

Right outcome: frames are off for at most 0.4 s (docs/limits.md), so in each round at most 24 are over 12 ms off.
Control: the machine's clocks run on during the pause."""
from tests.rig.case import main
from tests.rig.internet.disturbances import pause
from tests.rig.internet.tournament import LATENCY_S, Tournament

ROUNDS, ROUND_S, PAUSE_S, MOST = [9, 22, 35], 13, 0.08, 24


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "as"}, edges={"eas": "as", "eeu": "eu"}, feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=ROUNDS[-1] + ROUND_S, rtp_in=True)
        for start in ROUNDS:
            rig.wait_until(start)
            pause(rig, "s1", PAUSE_S, with_its_clocks=not control)
        playout = rig.finish()["a"]

    worst, figures = 0, []
    for start in ROUNDS:
        played = playout.played["eas"]
        errors = [played[n] - playout.captured[n] - LATENCY_S for n in playout.due(start, start + ROUND_S) if n in played]
        off = sum(abs(error) > 0.012 for error in errors)
        worst = max(worst, off)
        figures.append(f"at {start} s: {off} frames off, by up to {max(errors, key=abs, default=0) * 1e3:.0f} ms")
    return rig.verdict(worst <= MOST, "; ".join(figures))


main(check)

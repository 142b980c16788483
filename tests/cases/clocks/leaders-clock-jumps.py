#!/usr/bin/python3 -B
"""Two sources have the same encoder, and no path loses packets. Three times, the oscillator of the leading source
jumps forward by 3 s, as in a migration. The other source is healthy.

Right outcome: frames are off for at most 0.4 s (docs/limits.md), and a source's fault costs at most 12 frames. So in each
round at most 36 frames are missed or over 12 ms off.
Control: the standby's oscillator jumps."""
from tests.rig.case import main
from tests.rig.internet.tournament import LATENCY_S, Tournament

ROUNDS, ROUND_S, JUMP_S, MOST = [10, 22, 34], 12, 3, 36


def check(control):
    with Tournament(sources={"s1": "na", "s2": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"},
                    feeds={"a": 2}, lossy=False) as rig:
        rig.start(seconds=ROUNDS[-1] + ROUND_S)
        for start in ROUNDS:
            leader = rig.busiest_source(until=start)
            clock = rig.clocks[next(source for source in rig.sources if (source == leader) != control)]
            clock.change(jump_ms=JUMP_S * 1000)
        playout = rig.finish()["a"]

    worst, figures = 0, []
    for start in ROUNDS:
        for edge, played in playout.played.items():
            due = playout.due(start, start + ROUND_S)
            errors = [played[n] - playout.captured[n] - LATENCY_S for n in due if n in played]
            missed, off = len(due) - len(errors), sum(abs(error) > 0.012 for error in errors)
            worst = max(worst, missed + off)
            figures.append(f"{edge} at {start} s: {missed} missed, {off} off by up to {max(errors, key=abs, default=0) * 1e3:.0f} ms")
    return rig.verdict(worst <= MOST, "; ".join(figures))


main(check)

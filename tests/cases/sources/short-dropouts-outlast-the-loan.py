#!/usr/bin/python3 -B
"""Two sources, 85 ms apart on a path with the usual loss, get one encoder's RTP. The leader's input drops out for 30 to 100 ms, about 70 times.
The other source always has everything.

The leader takes a dropout for a pause, and asks only for a sample. It asks for the rest a round trip later, which leaves no time to ask again for a lost part.

Right outcome: the loan fills at least three breaks in four, as in 0.5.0. In `control` the sources are 50 ms apart."""
import random
import time

from tests.rig.case import SEED, main
from tests.rig.internet.tournament import Tournament

START_S, END_S = 9, 60


class LossBetweenSources(Tournament):
    def _draw_link(self, a, b, lossy):
        return super()._draw_link(a, b, {a, b} == {"s1", "s2"})


def check(control):
    paths = {("eu", "na"): (50, 50) if control else (85, 85)}
    with LossBetweenSources({"s1": "na", "s2": "eu"}, {"r1": "na"}, {"ena": "na"}, {"a": 2}, lossy=True, round_trips_ms=paths) as rig:
        rig.start(seconds=END_S + 3, rtp_in=True)
        line, draws, breaks = rig.wrappers["a"], random.Random(SEED), 0
        line.FALTERING = 0
        rig.wait_until(START_S)
        while rig.now() < END_S - 1:
            line.cut.add(max(rig.sources, key=lambda source: max((epoch["time"] for epoch in rig.events(source, "epoch")), default="")))
            time.sleep(draws.uniform(0.03, 0.1))
            line.cut.clear()
            breaks += 1
            time.sleep(draws.uniform(0.4, 0.7))
        missed = rig.finish()["a"].missed("ena", START_S, END_S)
        unfilled = sum("did not fill" in epoch["message"] for source in rig.sources for epoch in rig.events(source, "epoch"))
        return rig.verdict(4 * unfilled <= breaks, f"{unfilled} of {breaks} breaks were not filled, and the site missed {missed} frames")


main(check)

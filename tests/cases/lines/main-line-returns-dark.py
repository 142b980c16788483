#!/usr/bin/python3 -B
"""The edge rome has two lines. The second is a mobile one, whose way up takes 20 ms longer than its way down, which is
within the 25 ms of unevenness that docs/limits.md allows. No path loses packets. Three times, the first line fails for
16 s, and rome's process is restarted while it plays by the second. Then the first line comes back.

Right outcome: a line that comes back, and one that fails beside a working one, cost no frame.
Control: the second line is even."""
import itertools
from dataclasses import replace

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

ROUNDS, OUT_S, ROUND_S, UNEVEN_MS, MOST = [20, 56, 92], 16, 36, 20, 3


def check(control):
    rig = Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "oslo": "eu", "rome": "eu"},
                     feeds={"a": 1}, lossy=False, keys={"rome": {"lines": ["wan0", {"interface": "wan1", "costly": True}]}})
    links, others = rig.world.links, [node for node in rig.nodes if node != "rome"]
    for node in others:
        first = links["rome", node]
        links[node, "mobile"] = replace(first, delay_ms=first.delay_ms + 15)
        links["mobile", node] = replace(first, delay_ms=first.delay_ms + 15 + (0 if control else UNEVEN_MS))
    rig.world.lines["rome"].append("mobile")
    with rig:
        rig.start(seconds=ROUNDS[-1] + ROUND_S)
        for start in ROUNDS:
            rig.wait_until(start)
            rig.split(["rome"])
            rig.wait_until(start + 4)
            rig.world.kill("rome")
            rig.start_process("rome")
            rig.wait_until(start + OUT_S)
            rig.heal(["rome"])
        playout = rig.finish()["a"]

    spans = [span for start in ROUNDS for span in ((start, start + 3.8), (start + 6.5, start + ROUND_S))]
    runs = [run for run in itertools.chain(*(playout.gaps("rome", *span) for span in spans)) if run[1] > MOST]
    return rig.verdict(not runs, f"the line came back at {[start + OUT_S for start in ROUNDS]} s; rome's gaps (when, frames) apart from "
                                 f"its restarts: {runs}; it logged clock_unsteady {rig.logs['rome'].count('clock_unsteady')} times")


main(check)

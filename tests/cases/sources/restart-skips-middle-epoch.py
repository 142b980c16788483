#!/usr/bin/python3 -B
"""Two sources share one encoder, and the latency is 8 s. Each source is restarted in turn, as in an upgrade,
so the lead passes twice within one latency. That costs no frame. Then the edges, which are far away on paths with the
brief's loss, are killed and started again. This is done five times.

Right outcome: from 2 s after its restart an edge plays every frame, as the edge ny does, which is not restarted.
Control: the lead passes once in each round."""
import time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

LATENCY_S = 8
FAR = [f"far{n}" for n in range(10)]
ROUNDS, ROUND_S, OWED_AFTER_S, MOST = [14, 31, 48, 65, 82], 17, 2.3, 12


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na"} | dict.fromkeys(FAR, "as"),
                    feeds={"a": 0.3}, lossy=True,
                    latency_s=LATENCY_S) as rig:
        def restart(node, down_s):
            rig.world.kill(node)
            time.sleep(down_s)
            rig.start_process(node)
            return rig.now()

        rig.start(seconds=ROUNDS[-1] + ROUND_S)
        leader, other, restarts = "s1", "s2", []
        for start in ROUNDS:
            rig.wait_until(start)
            for _ in range(1 if control else 2):
                restart(leader, 1)
                leader, other = other, leader
                time.sleep(2.5)
            restarts += [(edge, restart(edge, 0.05), start + ROUND_S) for edge in FAR]
        playout = rig.finish()["a"]
    runs = [(edge, round(run[0] - at, 1), run[1]) for edge, at, end in restarts for run in playout.gaps(edge, at + OWED_AFTER_S, end) if run[1] > MOST]
    return rig.verdict(not runs, f"{len(runs)} of {len(restarts)} restarts lost frames that were owed (edge, s after its start, frames): {runs}; "
                                 f"ny missed {playout.missed('ny', ROUNDS[0], ROUNDS[-1] + ROUND_S)}")


main(check)

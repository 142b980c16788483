#!/usr/bin/python3 -B
"""Two sources share one encoder, with inputs in step. The standby is killed, the network splits, and the standby
starts again inside the split and leads its side. The split ends after 4 s. No path loses packets.

Right outcome: the split's end costs the edge on the first leader's side at most 12 frames, since it plays what it holds.
Control: the standby is not restarted."""
import json, time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

KILL_AT, SECONDS, MOST_MISSED = 9, 20, 12


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        def log(node, event):
            lines = [json.loads(line) for line in (rig.dir / f"{node}.log").read_text().splitlines() if line.endswith("}")]
            return [line for line in lines if line["event"] == event]

        rig.start(seconds=SECONDS)
        rig.wait_until(KILL_AT)
        standby, leader = sorted(rig.sources, key=lambda source: max([line["epoch"] for line in log(source, "epoch")], default=0))
        side = [node for node in rig.nodes if rig.regions[node] == rig.regions[leader]]
        if not control:
            rig.world.kill(standby)
        time.sleep(0.9)
        rig.split(side)
        time.sleep(0.6)
        if not control:
            rig.boot(standby)
        time.sleep(3.4)
        rig.heal(side)
        healed = rig.now()
        playout = rig.finish()["a"]
        gaps = [line["message"] for line in log(side[-1], "gap") if line["first"] > 60 * KILL_AT]
    missed = playout.missed(side[-1], healed, SECONDS)
    wait = min((playout.captured[n] + 1.2 - healed for n in playout.due(healed, SECONDS) if n not in playout.played[side[-1]]), default=0)
    return rig.verdict(missed <= MOST_MISSED, f"{side[-1]} missed {missed} frames, from {wait:.2f} s after the healing, and logged {gaps}")


main(check)

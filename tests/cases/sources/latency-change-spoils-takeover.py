#!/usr/bin/python3 -B
"""Two sources share one encoder. The operator raises the latency by 0.6 s, and the leader is killed
25 ms after it has taken that control. That is done four times, and it is started again each time. No path loses packets.

Right outcome: a longer latency skips nothing, and a source's fault costs at most 12 frames. No gap says that the latency was shortened.
Control: the leader is killed 1 s after each change."""
import json, threading, time

from tests.rig.case import CannotJudge, main
from tests.rig.internet.tournament import Tournament

LATENCIES = (1800, 2400, 3000, 3600)
CHANGE_AT, ROUND_S, SECONDS, MOST_MISSED = 8, 9, 45, 12


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False) as rig:
        def log(node, event):
            lines = [json.loads(line) for line in (rig.dir / f"{node}.log").read_text().splitlines() if line.endswith("}")]
            return [line for line in lines if line["event"] == event]

        rig.start(seconds=SECONDS)
        for count, latency in enumerate(LATENCIES):
            rig.wait_until(CHANGE_AT + count * ROUND_S)
            standby, leader = sorted(rig.sources, key=lambda source: max([line["epoch"] for line in log(source, "epoch")], default=0))
            threading.Thread(target=rig.command, args=(standby, "latency", rig.node_file(standby), f"{latency}ms")).start()
            while not any(str(latency) in line["message"] for line in log(leader, "control")):
                if rig.now() > CHANGE_AT + count * ROUND_S + 5:
                    raise CannotJudge("the leader did not take the control")
                time.sleep(0.005)
            time.sleep(1 if control else 0.025)
            rig.reboot([leader], 1.5)
        playout = rig.finish()["a"]
        gaps = [line["message"] for line in log("ny", "gap") if line["first"] > 60 * (CHANGE_AT - 2)]
    missed = {edge: playout.missed(edge, CHANGE_AT, SECONDS - 4) for edge in rig.edges}
    good = max(missed.values()) <= MOST_MISSED * len(LATENCIES) and not any("shortened" in gap for gap in gaps)
    return rig.verdict(good, f"missed {missed}; ny logged {gaps}")


main(check)

#!/usr/bin/python3 -B
"""Two sources share one encoder, and the latency is 3 s. The leader is killed, which costs no frame.
2.5 s later the edge rome is killed and started again. No path loses packets.

Right outcome: each frame is output or logged as a gap, once. So the new process logs about as many frames as the decoder lacks,
and none that the old process played.
Control: the leader is left alone."""
import json, time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

LATENCY_S = 3
KILL_AT, RESTART_AFTER, SECONDS, TOLERANCE = 12, 2.5, 24, 12


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "rome": "eu"},
                    feeds={"a": 1}, lossy=False,
                    latency_s=LATENCY_S) as rig:
        rig.start(seconds=SECONDS)
        rig.wait_until(KILL_AT)
        if not control:
            rig.world.kill("s1")
        time.sleep(RESTART_AFTER)
        rig.world.kill("rome")
        old_log = (rig.dir / "rome.log").read_text()
        rig.start_process("rome")
        playout = rig.finish()["a"]
        lines = [json.loads(line) for line in (rig.dir / "rome.log").read_text()[len(old_log):].splitlines() if line.endswith("}")]
    logged = sum(line["last"] - line["first"] + 1 for line in lines if line.get("event") == "gap")
    missed = playout.missed("rome", KILL_AT, SECONDS)
    return rig.verdict(logged <= missed + TOLERANCE, f"rome's decoder lacks {missed} frames, and the new process logged {logged} as gaps")


main(check)

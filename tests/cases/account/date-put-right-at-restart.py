#!/usr/bin/python3 -B
"""The source's date is 30 s fast. After 35 s on air all hosts are restarted together, as for an upgrade, and the source comes up with the right date.
Right outcome: a wrong date does not move the sums, so the whole record's frames_played is what the decoder got, less what the kill left unrecorded.
Control: the date is right from the start."""
import time

from tests.rig.case import main
from tests.rig.internet.probe import FPS
from tests.rig.internet.tournament import Tournament


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na"}, edges={"oslo": "na"}, feeds={"a": 1}, lossy=False) as rig:
        rig.start(seconds=70)
        rig.clocks["s1"].change(step_ms=0 if control else 30000)
        rig.wait_until(35)
        rig.reboot(rig.nodes, down_s=0.5)
        played = len(rig.finish()["a"].played["oslo"])
        time.sleep(5)
        row = rig.report(["s1", "oslo"])["a", "oslo"]
    return rig.verdict(row["frames_played"] >= played - 12 * FPS, f"the decoder got {played} frames; the report says {row}")


main(check)

#!/usr/bin/python3 -B
"""The source's disk is saved at 25 s. One edge is then cut off for 5 s. At 60 s the source is restored from the saved disk.

Right outcome: the source's report accounts for the time on air. What it has lost is unrecorded, or is fetched again.
Control: the source restarts with its own disk."""
import os, shutil, time

from tests.rig.case import main
from tests.rig.internet.probe import FPS
from tests.rig.internet.tournament import REPORT_TOLERANCE, Tournament

PERIOD = (10, 80)


def copy(origin, to):
    shutil.copytree(origin, to, ignore=lambda folder, names: [
        name for name in names if not os.path.isfile(f"{folder}/{name}") and not os.path.isdir(f"{folder}/{name}")])


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"ena": "na", "eeu": "eu"}, feeds={"a": 2}, lossy=True) as rig:
        rig.start(seconds=85)
        disk, snapshot = rig.dir / "hosts" / "s1", rig.dir / "snapshot"
        rig.wait_until(25)
        copy(disk, snapshot)
        rig.wait_until(32)
        rig.split(["eeu"])
        rig.wait_until(37)
        rig.heal(["eeu"])
        rig.wait_until(60)
        rig.world.kill("s1")
        if not control:
            shutil.rmtree(disk)
            copy(snapshot, disk)
        rig.boot("s1")
        playout = rig.finish()["a"]
        time.sleep(13)
        row = rig.report(["s1"], PERIOD)["a", "eeu"]

    owed = (PERIOD[1] - PERIOD[0]) * FPS
    unaccounted = owed - row["frames_played"] - row["frames_missed"] - row["unrecorded_seconds"] * FPS
    return rig.verdict(abs(unaccounted) <= 10 * REPORT_TOLERANCE,
                       f"of {owed} frames the decoder missed {owed - playout.count('eeu', *PERIOD)}; the report says {row}, "
                       f"and leaves out {unaccounted:.0f}")


main(check)

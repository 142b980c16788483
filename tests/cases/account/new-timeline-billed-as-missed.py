#!/usr/bin/python3 -B
"""Europe (the standby, a relay and oslo) boots with empty disks while its link to the rest is down (with KEEP_DISKS=1 it only
reboots). Its source starts a timeline of its own, and oslo plays the same encoder from it. Then the link opens.
The lead has changed hands before, so the rest's epoch does not start at frame 0.

Right outcome: oslo logs, and the report charges it with, about as many frames as its decoder lacked.
Control: the three do not reboot."""
import json, os, shutil, time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

EUROPE, CUT_AT, HEAL_AT = ["s2", "r2", "oslo"], 25, 37


def check(control):
    with Tournament(sources={"s1": "na", "s2": "eu"}, relays={"r1": "na", "r2": "eu"}, edges={"ny": "na", "oslo": "eu"}, feeds={"a": 2},
                    lossy=False) as rig:
        rig.start(seconds=46, rtp_in=True)
        rig.wait_until(12)
        rig.reboot(["s1"], 2)
        rig.wait_until(CUT_AT)
        rig.split(EUROPE)
        for node in [] if control else EUROPE:
            rig.world.kill(node)
            if not os.environ.get("KEEP_DISKS"):
                shutil.rmtree(rig.dir / "hosts" / node / "node.state")
            rig.boot(node)
        rig.wait_until(HEAL_AT - 2)
        before = len((rig.dir / "oslo.log").read_text())
        rig.wait_until(HEAL_AT)
        rig.heal(EUROPE)
        playout = rig.finish()["a"]
        time.sleep(13)
        row = rig.report(rig.sources + rig.edges)["a", "oslo"]
    lacked = playout.missed("oslo", HEAL_AT - 1.8, 45.2)
    in_all = len(playout.captured) - len(playout.played["oslo"])
    gaps = [json.loads(line) for line in rig.logs["oslo"][before:].splitlines() if '"event": "gap"' in line]
    logged = sum(gap["last"] - gap["first"] + 1 for gap in gaps)
    return rig.verdict(logged <= lacked + 60 and row["frames_missed"] <= in_all + 60,
                       f"at the meeting oslo's decoder lacked {lacked} frames, and oslo logged {logged}; in all it lacked {in_all} of "
                       f"{len(playout.captured)}, and the report has {row['frames_played']:.0f} played and {row['frames_missed']:.0f} missed")


main(check)

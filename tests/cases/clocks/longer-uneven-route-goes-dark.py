#!/usr/bin/python3 -B
"""At 10 s three sites move to a spare line, such as a mobile one: 30 ms longer each way, with 0 to 20 ms of jitter. It has no limit on
its rate, no queue and no loss. Two of the edges run on, and the third reboots at that moment, with a right date.

Right outcome: all three play on. From 40 s to 84 s each plays 95% of the frames that a fourth edge plays.
Control: the three sites are on that line from the start."""
from tests.rig.case import main
from tests.rig.internet.disturbances import SpareLine
from tests.rig.internet.tournament import Tournament

MOVED = ("running-1", "running-2", "restarted")
LONGER_MS, JITTER_MS, MOVE_AT, JUDGED_FROM, END = 30, 20, 10, 40, 84


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*MOVED, "calm"), "eu"), feeds={"a": 1},
                    lossy=False, right_dates=["restarted"]) as rig:
        spare_line = SpareLine(rig, MOVED, LONGER_MS, JITTER_MS)
        if control:
            spare_line.stay_on(rig.now() + 0.01)
        rig.start(seconds=END)
        spare_line.stay_on(MOVE_AT) if control else rig.wait_until(MOVE_AT)
        spare_line.stay_on(rig.now() + 0.01)
        rig.reboot(["restarted"], 0)
        spare_line.stay_on(END)
        playout = rig.finish()["a"]

    owed = [n for n in playout.due(JUDGED_FROM, END) if n in playout.played["calm"]]
    missed = {edge: sum(n not in playout.played[edge] for n in owed) for edge in MOVED}
    last = {edge: round(max(playout.played[edge].values(), default=0)) for edge in MOVED}
    return rig.verdict(len(owed) > 2000 and max(missed.values()) <= len(owed) / 20,
                       f"of {len(owed)} frames the edges missed {missed}; their last frames came at {last} s")


main(check)

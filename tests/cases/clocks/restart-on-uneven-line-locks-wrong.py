#!/usr/bin/python3 -B
"""At 10 s three sites move to a spare line, such as a mobile one, and their edges restart. The line is 30 ms longer each way, with 0 to
20 ms of jitter each way. It is alike in both directions, and has no limit on its rate, no queue and no loss.

Right outcome: whatever these edges play leaves within 16.7 ms of the same frame at a fourth edge. They may wait for their clocks.
Control: the three sites are on that line from the start, and restart likewise."""
import statistics

from tests.rig.case import CannotJudge, main
from tests.rig.internet.disturbances import SpareLine
from tests.rig.internet.tournament import Tournament

MOVED = ("moved-1", "moved-2", "moved-3")
LONGER_MS, JITTER_MS, MOVE_AT, END = 30, 20, 10, 45


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*MOVED, "calm"), "eu"), feeds={"a": 0.5},
                    lossy=False) as rig:
        spare_line = SpareLine(rig, MOVED, LONGER_MS, JITTER_MS)
        if control:
            spare_line.stay_on(rig.now() + 0.01)
        rig.start(seconds=END)
        spare_line.stay_on(MOVE_AT) if control else rig.wait_until(MOVE_AT)
        spare_line.stay_on(rig.now() + 0.01)
        rig.reboot(MOVED, 0)
        spare_line.stay_on(END)
        playout = rig.finish()["a"]

    calm = playout.played["calm"]
    owed = [n for n in playout.due(MOVE_AT + 1, END) if n in calm]
    if len(owed) < 1500:
        raise CannotJudge(f"the fourth edge played only {len(owed)} frames")
    skews = {edge: [1000 * (playout.played[edge][n] - calm[n]) for n in owed if n in playout.played[edge]] for edge in MOVED}
    off = {edge: sum(abs(ms) > 16.7 for ms in skews[edge]) for edge in MOVED}
    return rig.verdict(max(off.values()) <= len(owed) / 100, "; ".join(
        f"{edge} played {off[edge]} of {len(skews[edge])} frames over 16.7 ms off (median {statistics.median(skews[edge] or [0]):+.0f} ms)" for edge in MOVED))


main(check)

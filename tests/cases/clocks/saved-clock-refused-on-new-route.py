#!/usr/bin/python3 -B
"""Two sites move to a spare line at 15 s, and their edges' processes are restarted then, within half a second. The hosts do not reboot, so
the saved clocks are right. One spare line is 50 ms longer outward and 30 ms inward, the other 30 and 50. There is no queue and no loss.
Each is 20 ms uneven, which is under the 25 ms that the manual allows.

Right outcome: each plays again within 2 s (this check allows 3), and the two stay within 16.7 ms of each other.
Control: the same change of line, and no restart."""
import statistics, time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

LONGER_MS = {"out": (50, 30), "in": (30, 50)}
MOVE_AT, END = 15, 60


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*LONGER_MS, "calm", "calm-2"), "eu"),
                    feeds={"a": 0.5}, lossy=False) as rig:
        rig.start(seconds=END)
        rig.wait_until(MOVE_AT)
        for edge, (outward, inward) in LONGER_MS.items():
            if not control:
                rig.world.kill(edge)
            rig.world.change([change for other in rig.nodes if other != edge
                              for change in (("delay", edge, other, outward), ("delay", other, edge, inward))])
        time.sleep(0.5)
        for edge in () if control else LONGER_MS:
            rig.start_process(edge)
        back = rig.now()
        playout = rig.finish()["a"]

    waits = {edge: round(playout.first_after(edge, back) - back, 1) for edge in LONGER_MS}
    one, other = (playout.played[edge] for edge in LONGER_MS)
    skews = [1000 * abs(one[n] - other[n]) for n in playout.due(back, END) if n in one and n in other]
    off = sum(ms > 16.7 for ms in skews)
    return rig.verdict(max(waits.values()) <= 3 and off <= len(skews) / 100, f"seconds to playing: {waits}; {off} of {len(skews)} frames "
                       f"left the two over 16.7 ms apart (median {statistics.median(skews or [0]):.1f} ms)")


main(check)

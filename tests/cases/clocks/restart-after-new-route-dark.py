#!/usr/bin/python3 -B
"""Four sites move to a spare line that is 50 ms longer one way and 30 ms the other, with no queue and no loss. Between 2 and 4 s later each
edge's process is restarted, within half a second. No host reboots, so the saved clocks are right.

Right outcome: docs/clocks.md says that it locks by its state folder, and "on a new route that takes a second longer" (this check allows 4 s).
Control: the same restarts, with no change of line."""
import statistics, time

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

AFTER_S = {"a": 2, "b": 2.5, "c": 3, "d": 4}
MOVE_AT, END = 15, 65


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*AFTER_S, "calm"), "eu"),
                    feeds={"a": 0.2}, lossy=False) as rig:
        rig.start(seconds=END)
        rig.wait_until(MOVE_AT)
        for edge in () if control else AFTER_S:
            rig.world.change([change for other in rig.nodes if other not in AFTER_S or other > edge
                              for change in (("delay", edge, other, 50), ("delay", other, edge, 30))])
        back = {}
        for edge, after in AFTER_S.items():
            rig.wait_until(MOVE_AT + after)
            rig.world.kill(edge)
            time.sleep(0.3)
            rig.start_process(edge)
            back[edge] = rig.now()
        playout = rig.finish()["a"]
    waits = {AFTER_S[edge]: round(playout.first_after(edge, at) - at, 1) for edge, at in back.items()}
    calm, off = playout.played["calm"], {}
    for edge in AFTER_S:
        skews = [(at, 1000 * (at - calm[n])) for n, at in playout.played[edge].items() if n in calm and at > back[edge]]
        wrong = [(at, ms) for at, ms in skews if abs(ms) > 16.7]
        off[edge] = len(wrong)
        print(f"{edge}: {len(wrong)} of {len(skews)} frames over 16.7 ms off, median of all {statistics.median([ms for _, ms in skews] or [0]):+.1f} ms"
              + (f", of those {statistics.median(ms for _, ms in wrong):+.1f} ms, the last at {max(wrong)[0]:.0f} s" if wrong else ""))
    return rig.verdict(max(waits.values()) <= 4, f"seconds to playing, by seconds from the move to the restart: {waits}")


main(check)

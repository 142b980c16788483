#!/usr/bin/python3 -B
"""At 10 s three sites move to a spare line, such as a mobile one, and their edges restart. The line is 30 ms longer each way, with 0 to
20 ms of jitter each way. It is alike in both directions, and has no limit on its rate, no queue and no loss.

Right outcome: whatever these edges play leaves within 16.7 ms of the same frame at a fourth edge. They may wait for their clocks.
Control: the three sites are on that line from the start, and restart likewise."""
import random
import statistics
import time

from hosts import SEED, CannotJudge, Rig, main

MOVED = ("moved-1", "moved-2", "moved-3")
LONGER_MS, JITTER_MS, MOVE_AT, END = 30, 20, 10, 45


def check(control):
    chance, added = random.Random(SEED), {}
    with Rig(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*MOVED, "calm"), "eu"), feeds={"a": 0.5},
             lossy=False) as rig:
        def stay_on_spare_line(until):
            while rig.now() < until:
                changes = []
                for edge in MOVED:
                    for is_out in (False, True):
                        delay = LONGER_MS + chance.uniform(0, JITTER_MS)
                        step, added[edge, is_out] = delay - added.get((edge, is_out), 0), delay
                        changes += [("delay", *((edge, other) if is_out else (other, edge)), step) for other in rig.nodes if other != edge]
                rig.world.change(changes)
                time.sleep(0.05)

        if control:
            stay_on_spare_line(rig.now() + 0.01)
        rig.start(seconds=END)
        stay_on_spare_line(MOVE_AT) if control else rig.wait_until(MOVE_AT)
        stay_on_spare_line(rig.now() + 0.01)
        rig.reboot(MOVED, 0)
        stay_on_spare_line(END)
        playout = rig.finish()["a"]

    calm = playout.played["calm"]
    owed = [n for n in playout.due(MOVE_AT + 1, END) if n in calm]
    if len(owed) < 1500:
        raise CannotJudge(f"the fourth edge played only {len(owed)} frames")
    skews = {edge: [1000 * (playout.played[edge][n] - calm[n]) for n in owed if n in playout.played[edge]] for edge in MOVED}
    off = {edge: sum(abs(ms) > 16.7 for ms in skews[edge]) for edge in MOVED}
    return rig.verdict(max(off.values()) <= len(owed) / 100, "; ".join(
        f"{edge} played {off[edge]} of {len(skews[edge])} frames over 16.7 ms off (median {statistics.median(skews[edge] or [0]):+.0f} ms)" for edge in MOVED))


if __name__ == "__main__":
    main(check)

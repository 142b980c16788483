#!/usr/bin/python3 -B
"""At 10 s three sites move to a spare line, such as a mobile one: 30 ms longer each way, with 0 to 20 ms of jitter. It has no limit on
its rate, no queue and no loss. Two of the edges run on, and the third restarts at that moment.

Right outcome: all three play on. From 40 s to 84 s each plays 95% of the frames that a fourth edge plays.
Control: the three sites are on that line from the start."""
import random
import time

from hosts import SEED, Rig, main

MOVED = ("running-1", "running-2", "restarted")
LONGER_MS, JITTER_MS, MOVE_AT, JUDGED_FROM, END = 30, 20, 10, 40, 84


def check(control):
    chance, added = random.Random(SEED), {}
    with Rig(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*MOVED, "calm"), "eu"), feeds={"a": 1},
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
        rig.reboot(["restarted"], 0)
        stay_on_spare_line(END)
        playout = rig.finish()["a"]

    owed = [n for n in playout.due(JUDGED_FROM, END) if n in playout.played["calm"]]
    missed = {edge: sum(n not in playout.played[edge] for n in owed) for edge in MOVED}
    last = {edge: round(max(playout.played[edge].values(), default=0)) for edge in MOVED}
    return rig.verdict(len(owed) > 2000 and max(missed.values()) <= len(owed) / 20,
                       f"of {len(owed)} frames the edges missed {missed}; their last frames came at {last} s")


if __name__ == "__main__":
    main(check)

#!/usr/bin/python3 -B
"""Two sites have 4 Mbps lines, and from 10 s each sends a TCP upload. At 16 s their power fails, which also ends the uploads. At 19 s the hosts
are back with right dates, on spare lines that are 20 ms longer each way, with no queue, no loss and no other traffic. No route grew before they went down.

Right outcome: each plays again within 30 s, and within 16.7 ms of a third site. The new route is even.
Control: the same, with no upload before the power fails."""
import statistics

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

SITES = ("one", "two")
DOWN_AT, BACK_AT, END = 16, 19, 65


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*SITES, "calm"), "eu"),
                    bystanders={"office": "eu"}, feeds={"a": 0.2}, lossy=False, right_dates=SITES) as rig:
        for edge in SITES:
            rig.throttle(edge, 4, 100)
        rig.start(seconds=END)
        rig.wait_until(10)
        for edge in () if control else SITES:
            rig.upload(edge, "office", DOWN_AT + 0.5)
        rig.wait_until(DOWN_AT)
        for edge in SITES:
            rig.world.kill(edge)
        rig.wait_until(BACK_AT)
        for edge in SITES:
            rig.world.change([("delay", *ends, 20) for other in rig.nodes if other not in SITES or other > edge
                              for ends in ((edge, other), (other, edge))])
        for edge in SITES:
            rig.boot(edge)
        playout = rig.finish()["a"]
    waits = {edge: round(playout.first_after(edge, BACK_AT) - BACK_AT, 1) for edge in SITES}
    calm, off = playout.played["calm"], {}
    for edge in SITES:
        skews = [(at, 1000 * (at - calm[n])) for n, at in playout.played[edge].items() if n in calm and at > BACK_AT]
        wrong = [(at, ms) for at, ms in skews if abs(ms) > 16.7]
        off[edge] = len(wrong)
        print(f"{edge}: {len(wrong)} of {len(skews)} frames over 16.7 ms off, median of all {statistics.median([ms for _, ms in skews] or [0]):+.1f} ms"
              + (f", of those {statistics.median(ms for _, ms in wrong):+.1f} ms, the last at {max(wrong)[0]:.0f} s" if wrong else ""))
    return rig.verdict(max(waits.values()) <= 30 and max(off.values()) <= 30, f"seconds to playing: {waits}; frames over 16.7 ms off: {off}")


main(check)

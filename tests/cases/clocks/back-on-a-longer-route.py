#!/usr/bin/python3 -B
"""Two sites lose their line at 12 s and come back on a spare one, which is 15 ms longer each way, with no queue and no loss.
One edge has rebooted meanwhile, and is back at 14 s with a right date. The other kept running, and is back at 35 s.

Right outcome: each plays again within 2 s of being back; this check allows 5 s. It is then in step with a third edge.
Control: they come back on lines as long as before."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

LONGER_MS, END = 15, 68


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges={"restarted": "eu", "cut": "eu", "calm": "eu"},
                    feeds={"a": 1}, lossy=False, right_dates=["restarted"]) as rig:
        rig.start(seconds=END)
        rig.wait_until(12)
        rig.world.kill("restarted")
        rig.split(["cut"])
        for edge in () if control else ("restarted", "cut"):
            rig.world.change([("delay", *ends, LONGER_MS) for other in rig.nodes if other != edge for ends in ((edge, other), (other, edge))])
        rig.wait_until(14)
        rig.boot("restarted")
        back = {"restarted": rig.now()}
        rig.wait_until(35)
        rig.heal(["cut"])
        back["cut"] = rig.now()
        playout = rig.finish()["a"]

    waits = {edge: round(playout.first_after(edge, at) - at, 1) for edge, at in back.items()}
    calm = playout.played["calm"]
    skews = [sorted(abs(at - calm[n]) for n, at in playout.played[edge].items() if n in calm and at > back[edge]) for edge in back]
    skew_ms = max(1000 * one[len(one) * 99 // 100] if one else 0 for one in skews)
    return rig.verdict(max(waits.values()) <= 5 and skew_ms <= 16.7, f"seconds from being back to playing: {waits}; skew {skew_ms:.1f} ms")


main(check)

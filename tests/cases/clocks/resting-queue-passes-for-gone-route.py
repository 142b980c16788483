#!/usr/bin/python3 -B
"""Two edges' routes grow by 20 and 25 ms each way. A second later an upload fills each line, and two seconds after that the hosts go down.
Meanwhile the old routes come back. When the hosts are back, one direction alone has a queue at rest, twice as long as the route's gain was.

Right outcome: whatever they play leaves within 16.7 ms of the same frame at a calm edge. They may wait for their clocks.
Control: the longer routes stay, and there is no queue after the boot."""
import statistics

from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

# The route's gain, and what is added to that outward and inward while the host is down, in ms.
SITES = {"one": (20, 20, -20), "two": (25, -25, 25)}
BACK_AT, END = 19, 50


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*SITES, "calm"), "eu"), feeds={"a": 0.2},
                    lossy=False, bystanders={"far": "eu"}) as rig:
        def delay(edge, outward, inward):
            rig.world.change([change for other in rig.nodes if other not in SITES
                              for change in (("delay", edge, other, outward), ("delay", other, edge, inward))])
        rig.start(seconds=END)
        rig.wait_until(13)
        for edge, (gain, _, _) in SITES.items():
            rig.throttle(edge, 4, 4 * gain)
            delay(edge, gain, gain)
        rig.wait_until(14)
        for edge in SITES:
            rig.upload(edge, "far", 16.7)
        rig.wait_until(16)
        for edge in SITES:
            rig.world.kill(edge)
        rig.wait_until(BACK_AT)
        for edge, (_, outward, inward) in SITES.items():
            if not control:
                delay(edge, outward, inward)
            rig.boot(edge)
        playout = rig.finish()["a"]
    calm = playout.played["calm"]
    skews = {edge: [1000 * (at - calm[n]) for n, at in playout.played[edge].items() if n in calm and at > BACK_AT] for edge in SITES}
    off = {edge: sum(abs(ms) > 16.7 for ms in skews[edge]) for edge in SITES}
    return rig.verdict(max(off.values()) <= 30, "; ".join(
        f"{edge} played {off[edge]} of {len(skews[edge])} frames over 16.7 ms off (median {statistics.median(skews[edge] or [0]):+.0f} ms)"
        for edge in SITES))


main(check)

#!/usr/bin/python3 -B
"""Three sites have 8 Mbps lines with deep buffers. From 10 s each has a TCP upload and a TCP download, plain CUBIC flows that their
receivers' windows limit, so that a queue stands in each direction, the longer one inward. No route changes, and nothing is lost.
At 16 s the edges are killed, and they are started again at 19 s: two hosts reboot, and on the third only the process restarts.

Right outcome: whatever they play leaves within 16.7 ms of the same frame at a fourth edge. They may wait for their clocks.
Control: the same lines and flows, and no restart."""
import statistics

from tests.rig.case import CannotJudge, main
from tests.rig.internet.disturbances import transfer
from tests.rig.internet.tournament import Tournament

BUSY = ("rebooted-1", "rebooted-2", "restarted")
UP_WINDOW, DOWN_WINDOW, END = 150_000, 250_000, 90


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*BUSY, "calm", "calm-2"), "eu"),
                    bystanders={"office": "eu"}, feeds={"a": 0.5}, lossy=False) as rig:
        rig.start(seconds=END)
        for edge in BUSY:
            rig.throttle(edge, 8, queue_ms=600)
        rig.wait_until(10)
        for edge in BUSY:
            transfer(rig, edge, "office", UP_WINDOW, END)
            transfer(rig, "office", edge, DOWN_WINDOW, END)
        rig.wait_until(16)
        if not control:
            for edge in BUSY:
                rig.world.kill(edge)
            rig.wait_until(19)
            rig.boot("rebooted-1")
            rig.boot("rebooted-2")
            rig.start_process("restarted")
        playout = rig.finish()["a"]

    calm = playout.played["calm"]
    owed = [n for n in playout.due(19, END) if n in calm]
    if len(owed) < 3500:
        raise CannotJudge(f"the fourth edge played only {len(owed)} frames")
    skews = {edge: [1000 * (playout.played[edge][n] - calm[n]) for n in owed if n in playout.played[edge]] for edge in BUSY}
    off = {edge: sum(abs(ms) > 16.7 for ms in skews[edge]) for edge in BUSY}
    return rig.verdict(max(off.values()) <= len(owed) / 100, "; ".join(
        f"{edge} played {off[edge]} of {len(skews[edge])} frames over 16.7 ms off (median {statistics.median(skews[edge] or [0]):+.0f} ms, "
        f"first at {playout.first_after(edge, 19):.0f} s)" for edge in BUSY))


main(check)

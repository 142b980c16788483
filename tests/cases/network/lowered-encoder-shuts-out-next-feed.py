#!/usr/bin/python3 -B
"""An edge takes two feeds of 3 Mbps, and states `downlink = "12 Mbps"`, twice their sum. The first feed's encoder is started at
9 Mbps by mistake, and after 8 s it is restarted at 3 Mbps. Later the source is restarted as well.

Right outcome: feeds that fit at 1.4 times their rate stay whole, and one that gave way is back once there is room.
So from 30 s after the correction the edge plays 99% of the second feed.
Control: the encoder's first run has the right rate."""
from tests.rig.case import CannotJudge, main
from tests.rig.internet import ports
from tests.rig.internet.probe import Probe
from tests.rig.internet.tournament import Tournament

CORRECTED_AT, RESTART_AT, JUDGED_FROM, END = 10, 30, 40, 80


def check(control):
    with Tournament(sources={"s1": "na"}, relays={"r1": "eu", "r2": "eu"}, edges={"stated": "eu", "plain": "eu"},
                    feeds={"first": 3, "second": 3}, lossy=True, keys={"stated": {"downlink": "12 Mbps"}}) as rig:
        def encode(run, index, mbps, until, edges):
            offset = ports.PORTS_A_FEED * index
            return Probe(rig.world, rig.dir / f"record-{run}", mbps, until - rig.now(), run, [("s1", ports.INPUT_PORT + offset)],
                         [(edge, ports.DECODER_PORT + offset) for edge in edges])

        rig.start_nodes()
        encode(1, 0, 3 if control else 9, CORRECTED_AT - 2, [])
        probes = {"second": encode(2, 1, 3, END, rig.edges)}
        rig.wait_until(CORRECTED_AT)
        probes["first"] = encode(3, 0, 3, END, rig.edges)
        rig.wait_until(RESTART_AT)
        rig.world.kill("s1")
        rig.start_process("s1")
        first, second = (probes[feed].finish(rig.zero, 1.2)[0] for feed in rig.feeds)

    owed = len(second.due(JUDGED_FROM, END))
    if first.missed("stated", JUDGED_FROM, END) > owed / 10:
        raise CannotJudge("the first feed did not play after the correction")
    missed = {edge: second.missed(edge, JUDGED_FROM, END) for edge in rig.edges}
    return rig.verdict(max(missed.values()) <= owed / 100,
                       f"of the second feed's {owed} frames from 30 s after the correction, the edges missed {missed}")


main(check)
